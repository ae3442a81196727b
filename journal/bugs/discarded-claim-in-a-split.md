# A split carried a claim that its server had discarded

**Open.** `bin/simulate raft --seed 50102000062` did not converge at `b38d9680`: group 2 stopped with "servers [1, 3] have lost their
disks". The product is wrong about server 1. The simulation stayed within its limit of one lost disk. Replication was frozen for release 2.0.0, so the bug is not fixed.

| Time, ms | Event |
|---|---|
| 1,497 | Server 1 has incarnation 33554434. |
| 2,708 | The simulation retires the current one of server 3's two processes, with its disk. **No disk is lost after that one.** |
| Before 4,386 | The leader appends the split as entry 13. The command carries its [records](late-fork.md), with 33554434 for server 1. |
| Until 27,303 | Server 1 reboots 14 times, and does not apply entry 13. A finished recovery retains only the last 8 of a disk's earlier claims. |
| 27,639 | Server 4 has applied the split. Its request makes server 1 create an empty replica of the child. |
| 27,644 | Server 4 refuses that replica with the record 33554434. Server 1 no longer has that claim, takes it for another disk's, and saves `hasLostData`. |
| 27,662 | Server 1 has applied the split, and its child keeps the flag. Servers 1 and 3 are a quorum of a successor of [1, 2, 3, 4], so the child stops. |

**Cause.** `ReplicaHistory.RETAINED_INCARNATION_COUNT` assumes that a recovery updates the record of every member that takes part.
It does not update the copy in a split command, or a child's copy before the server has a replica of that child.

**Effect.** No commit is lost, because the flag only keeps a replica out of quorums. A stopped child needs `accept-loss`, which reports a
possible loss and resumes from the best copy.

**Test.** `OpenReplicationBugsTest.rebootsBetweenTheProposalAndTheCommitOfASplitStopTheChild` loses no disk. Two followers reboot 10 times
each, and the child stops; with 9 reboots it serves. After the accepted loss, every member has every committed value.

**Release 1.1.0** (`d019e2ef`) has the same limit. The script, without its accepted loss, gives the same results there for 9 and 10 reboots.

**Wrong guess.** The message is that of [an earlier seed](replaced-process-and-second-disk.md), in which the simulation had destroyed two disks.

| Option | Result |
|---|---|
| Retain 1,000 claims | The seed passes, which confirms the cause. It only moves the threshold, and enlarges every group's hard state. |
| Discard no claim while the log has unapplied entries | Not tried. It would miss a server that passes the split through a snapshot. |
| Store the disk's continuity ids once for each server, and discard none | Not tried. It would replace the lists of all groups at 8 bytes for each reboot, and needs a new stored format. |
