# A continuous backup continued through an accepted loss

**Found by** a model tester, in release 1.2.0. A lost payment was sent again, and the restore had both: -400 and 1,400 instead of 300 and 700.

**Cause.** Neither the header nor a cursor had the cluster's epoch.

**Fix.** Both have a [read scope](../decisions/read-scope.md). The backup saves what it has buffered, which may be the only copy of lost commits, and fails with its restorable range. A resumed run and each exported page are checked too.

**Not chosen.** A header of 1.2.0 could adopt the current epoch. That would keep the bug for every backup that is running at the upgrade, so it counts as epoch 0.

**Cost.** In a cluster that has ever accepted a loss, the backups that 1.2.0 started fail at the upgrade, and must be started again.

**Tests.** `FeedMergerTest.acceptedLossEndsTheSubscription`, `WholeCopyProcessTest`.

**Original script.** leads/continuous-backup-spans-accepted-loss showed the bug before the fix, and holds after it.
