# A delayed write of the head hid missing segments

**Found by** a model tester, in release 1.2.0. With two segments deleted, `restore` succeeded with 100 instead of 600.

**Cause.** `head` was the only proof of the backup's end, and a deposed coordinator's write lowered it.

**Fix.** A job that ends writes `ends/TIMESTAMP`, and a reader takes the maximum of those and the head. A running job raises the head again within 2 s.

**Not chosen.** `If-Match` is missing in more stores than `If-None-Match`, and an immutable head for each segment doubles the objects.

**Cost.** One object for each job. A job that fails writes none, so its last head can still be lowered; that matters only if segments are also deleted.

**Tests.** `ObjectBackupTest.delayedHeadHidesNoMissingSegment`.

**Original script.** leads/late-head-hides-missing-segment showed the bug before the fix, and holds after it.
