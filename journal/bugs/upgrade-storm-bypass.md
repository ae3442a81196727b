# Upgrade storms bypassed the permits

**Found by** a model tester. With `IDEMPOTENCY`, or with 256 shards, 300 clients that read and then wrote three of six keys
got over 200 `DEADLOCK` errors per commit, and 3 commits a second.

**Cause.** Only a transaction's first request needed a permit, and that locked the idempotency record. With several pools,
only that request's first call did.

**Fix.** Every shared request for such a key needs a permit, unless its transaction blocks another. All use one pool, so no
reader holds one pool's permit and waits for another's. This relies on [intents](permit-wait-cycle.md). Both cases now have
3 errors per commit and about 50 commits a second.

**A stalled wide transaction** could use a whole pool for 5 s. Limiting a transaction to half of the pool let wide upgraders run
together, and 6 of 10 in `WideAdmissionTest` got `DEADLOCK`. Now the earliest wide lease counts as one permit after 1 s, so at most one
more wide transaction runs, and only beside a slow one. The test is `stalledWideReaderUsesOnePermitAfterASecond`.

**Cost.** During a storm, a later read can wait for a permit or get `OVERLOADED`.

**Tests.** `ReaderAdmissionTest.readersThatHoldAnotherLockNeedPermitsToo` and
`UpgradeStormTest.stormOnShardsOfSeveralPermitPoolsHasFewVictimsPerCommit`.
