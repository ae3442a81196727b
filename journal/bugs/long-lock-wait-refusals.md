# Refusals after a long lock wait

A model tester found that a commit that had waited over 13 s for a lock got `OUTCOME_UNKNOWN shard 1 no longer has the outcome`
on a healthy cluster, instead of `LOCK_TIMEOUT`, `CONDITION_FAILED` or `DEADLOCK`.

**Cause.** The shard's forgotten timestamp had passed the start timestamp of the queued prepare. Before logging the refusal,
`AttemptFencer.forceVote` looked for an earlier vote, and took the age for evidence of a forgotten one.

**Fix.** A leader accepts a prepare only if it has no vote, so one that it still has queued has none. For such a prepare, and while
its fence is unapplied, `forceVote` skips the two age checks. That covers refusals, declines, withdrawals, cancellations and
recovery's queries. The vote is still sent only once the fence is applied, which proves the leadership.

**Cost.** One log entry for each such refusal, as for a younger one.

**A new leader** still answered `Forgotten` to the resent prepare, as if it could not know whether its predecessor had committed it. But every `Forget`
lists the queued prepares, and keeps their commits. Replicas now retain and checkpoint the start timestamps that each round has listed. Such a prepare
without a commit never had one, and gets the retryable `UNAVAILABLE`. Stopping the rounds instead would retain all outcomes for the whole wait.

**Test.** `LongLockWaitTest`.
