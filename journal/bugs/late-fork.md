# A late fork made a child's member exit as replaced

**Found by** a model tester's reading, and then reproduced in the simulator without any accepted loss.

**How it showed.** Server 3 was down during a split. Server 4 rebooted three times as a member of the parent alone, was removed, got a new disk, and joined
the child. When server 3 returned and applied the split, server 4 exited as replaced.

**Cause.** A child inherited the incarnations that its server's replica of the parent had at that moment. After the split, the two groups number
their incarnations independently, so the old disk's number in the parent exceeded the new disk's in the child.

**Fix.** The split command carries the proposer's records, and every child inherits those, with its server's own.

**Why they suffice.** A child's replica skips its recovery only if the parent's replica finished recovering below the split's index. The proposer had then
recorded that claim before it appended the split, or had received it with its own replica. `trust-disk` can skip the proposer, which the own record covers.

**Rejected.** Inheriting only the records of the members at the split leaves the same exit for a member that stays in the parent and leaves the child.
Inheriting nothing lets a replaced process vote in the child.

**Limit.** A split that release 1.0.0 has proposed or applies still inherits the current records. The exit loses no commit, and the next start recovers.

**Test.** `MissedForkTest.lateForkBringsNoLaterIncarnationOfTheParentIntoTheChild`.
