# A plain command waited 1.6 s for a lock

**Found by** a model tester. A `SET` succeeded after 1.5 s behind a lock, although the limit is 1.3 s.

**Cause.** Its `LOCK_TIMEOUT` was retried until the command's deadline.

**Fix.** It is reported at once. The cost is that a lock held for 1.3 to 1.6 s now fails the command, as documented.

**Tests.** `TokenFaultTest.plainCommandDoesNotWaitAgainAfterItsLockTimeout`; checks/bugs/resp/plain-lock-wait-limit.py.
