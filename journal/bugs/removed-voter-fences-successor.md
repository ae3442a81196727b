# A removed voter's stale record makes a healthy server exit once

**Open.** `bin/simulate --seed 200077046004` fails at `95bcf05c`. It has no scripted test yet. No commit is lost, and no answer is wrong.

1. Server 1 has been removed from group 2, and does not know it. After a power loss, server 4 claims incarnation 2, and only server 1 records that.
2. Server 4 gets an old disk, claims incarnation 2 again, and recovers from the members, which are 2 and 3.
3. Server 1 asks server 4 about the group, and answers its reply with `Fenced`, because it has that number for another disk. Server 4 exits as replaced.

It is the [known case of a learner](claim-numbers.md), with a removed voter instead. By reading, the handling of `Fenced` is the same as in 1.1.0.

The general rule would be that only a current member's record can replace a process, since only members' records decide who counts. It was not built.
It needs an argument for a process whose own membership is stale, which must still learn that it has a duplicate.
