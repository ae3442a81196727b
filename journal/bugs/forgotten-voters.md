# Forgotten voters elected a second leader after `accept-loss`

[A cluster epoch](../decisions/cluster-epoch.md) has since replaced the mechanisms of this entry.

**Found by** a model tester. Servers 4 and 5 had replaced 1 and 2 while 3 was down. `accept-loss` resumed from 3, which knew of neither. When they returned, they elected a leader on the lost log,
and made the accepted replicas delete themselves. Every write since the acceptance was lost. A single returning voter kept its lost log and stayed unready.

**Cause.** Log indexes repeat after a loss, and three places compared them across epochs. The longer lost log ignored its removal. Vote replies then gave it the new epoch's term, in which its own removals counted.

**Fix.**

- A removal from a later epoch than a replica's last entry applies whatever its index.
- A replica or tombstone does not answer a non-member that campaigns, leads or recovers in an earlier epoch, except with its removal. So a lost membership never gets a term of the new epoch.
- A request from before a tombstone's epoch creates no replica.
- A replica whose leader is from an earlier epoch than the map's asks the map's members whether it was removed.

**Wrong guess.** The first two seemed enough. But the voter that was removed first got an empty replica again from the other's vote request.
A second model tester then rebooted both voters, and a tombstone's recovery reply gave them the new term. Silencing only tombstones did not help, because live replicas sent it too.
Silencing all replicas stopped a group of empty ones in the simulator, so a replica without a membership still answers.
A recovering voter's `MembershipCheck` has no term, and created just such a replica on the drained survivor. It no longer replaces a tombstone from after a loss; the map does that if the server is a member again.

**Two more paths.** A third model tester showed that the exception for empty replicas lasts as long as a snapshot: a member with a new disk gave both rebooted voters the term, and every commit since the acceptance was lost.
A scripted test showed that a leader gives it too, to a forgotten voter that it adds as a learner; a partition then let the lost membership elect that voter.

- A replica with a state ignores a later epoch's recovery reply from a sender without a membership. The accepted copy gets the term when another replica catches up from it.
- A replica that has followed a leader of an epoch, and has no entry of it, neither campaigns nor answers requests from earlier epochs.

**Cost.** If an epoch's first leader dies for good before any follower has its first entry, the followers that heard it must be restarted.

**Rejected.** Using the map's term as the evidence would survive a restart, but a second accepted loss can start the same epoch again, and the group would stop for good.

**What remains.** The second rule is not durable: the added voter can still be elected if it restarts between the leader's first message and the replacement of its log, and is then cut off together with the other.
A quorum of the lost membership that is cut off from the others serves its own clients until the first contact. It has seen no fault, so it cannot know of the acceptance.
A server that runs 1.0.0 still answers with the new term.

**Test.** `QuorumLossTest.votersOfTheLostLogAreRemovedWhenTheyReturn` and the three cases after it, and `tombstone-gives-term-to-lost-voters.py` and `empty-member-gives-term-to-lost-voters.py` in `checks/bugs/recovery`.
