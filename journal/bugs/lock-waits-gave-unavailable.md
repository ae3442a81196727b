# Two lock waits gave UNAVAILABLE

**Found by** a model tester. On a healthy cluster, a `MULTI` block that waited for one lock and then another got
`UNAVAILABLE`.

**Cause.** Neither wait reached 1.3 s before the command's deadline, and every such deadline was reported as an outage.

**Fix.** If the shards' reports show that lock waits took the time, the reply is `LOCK_TIMEOUT`. Shortening the second wait
was rejected on paper, because a group shares one limit among commands with different deadlines. The two waits can still add
up to 1.6 s. There is no cost.

**Test.** `AbortReasonTest.blockWhoseLockWaitsReachItsDeadlineGetsLockTimeout`.
