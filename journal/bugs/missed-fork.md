# A server that missed a split did not restore the child's quorum

**Found by** a model tester. A restarted server got the parent by snapshot. Its empty replica of the child waited for every member, or counted as a lost disk.

**Causes.** An empty replica had no way to be proven current. A replica from a snapshot forgot the fork point at a restart, and a removed parent its lost index.

**Fix.** An empty voter finishes its recovery with any member that has a state, if its server's replica of the parent was proven current before the
fork committed. The hard state keeps the fork point, and the parent's tombstone keeps its proof.

**Why no acknowledged commit can be lost.** A recovery of the parent ends with a log that has every entry committed before that disk's last unproven
start. A fork after that index therefore committed while the sync counter proved the disk current. All that the server has ever synced for the child is on this
disk, and the disk has neither a finished recovery nor a tombstone of it. So the server has never voted or acknowledged in the child, and is a lagging
follower. `Applier.forkGroup` uses the same condition. If another process has replaced this one, the member's records mark the replica as old.

**A lost commit found on the way.** Indexes repeat after an accepted loss. The parent resumed below the fork's index, so two erased disks seemed to have only
missed the fork, and the child resumed from a third member although nobody had accepted its loss. Fork points now compare by loss epoch first.

**Several generations.** two-missed-splits-block-quorum showed a server without a proof, because it was no member of the group between its parent and the grandchild.
A fork point now lists the 32 forks before it, and a proof since any of them suffices. No commit can be lost: an ancestor's fork committed before the group existed, so the
argument above holds from that earlier time on.

**A second lost commit.** A reviewer suspected it, and `repeatedForkOfTheChildDoesNotResumeTheGrandchild` showed it. A parent forked its child again on two erased disks. A locally forked replica
claimed a proof for its whole log, which seemed to include the first child's fork of a grandchild. The grandchild then resumed from its third member without an acceptance.
A replica's proof now starts no earlier than the loss epoch of its own fork.

**Limits.** A server that has missed more than 33 generations waits for every member. A replica that release 1.0.0 got by snapshot knows no fork point.

**Tests.** `MissedForkTest`.
