# A removed voter's stale record makes a healthy server exit once

`bin/simulate --seed 200077046004` fails at `95bcf05c`. No commit is lost, and no answer is wrong.

1. Server 1 has been removed from group 2, and does not know it. After a power loss, server 4 claims incarnation 2, and only server 1 records that.
2. Server 4 gets an old disk, claims incarnation 2 again, and recovers from the members, which are 2 and 3.
3. Server 1 asks server 4 about the group, and answers its reply with `Fenced`, because it has that number for another disk. Server 4 exits as replaced.

It is the [known case of a learner](claim-numbers.md), with a removed voter instead. By reading, the handling of `Fenced` is the same as in 1.1.0.

**Fix.** Only members' records decide who counts, so a recovered replica ignores `Fenced` from a server that neither its log nor the map lists.
Ignoring it is always safe, because the message can be lost, and the members' refusals are what keep a replaced process out of every quorum.

A process whose own membership is stale still learns that it has a duplicate. Its map is refreshed without the group, and the members repeat `Fenced` for each of its messages.
With neither a map entry nor a leader, it believes every sender.

**What remains.** The exit is still possible while the map lists the removed voter, for about a second after the removal, or while the server is cut off from placement.

**Test.** `SupersededDiskTest.onlyTheRecordOfAMemberReplacesAProcess` delivers the two refusals directly. The seed takes another course on later commits, so it was not replayed with the fix.
