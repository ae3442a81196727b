# A pause ended a local backup

**Found by** a model tester, in release 1.2.0. After a pause beyond the idle timeout, the command exited with `TXN_TIMEOUT`.

**Cause.** A range was scanned again only after a retryable error.

**Fix.** It is also scanned again after that timeout, up to 10 times. The comparison of a restore shares the code.

**Cost.** None.

**Tests.** `WholeCopyProcessTest.rangeIsScannedAgainAfterItsTransactionHasTimedOut`.

**Original script.** backup/paused-local-backup-exits showed the bug before the fix, and holds after it. operator/paused-restore-exits, the same for a restore, holds too.
