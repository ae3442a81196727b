# A commit outlasted `--max-transaction-ms`

A model tester kept a transaction open for 9 s under a limit of 3 s. Its commit added to six counters that others locked in turn.

**Cause.** `ProgressMonitor` exempted commits from the limit, and each attempt of a commit has a new lock timeout.

**Fix.** The limit cancels a commit as a caller's deadline does.

**Test.** `LongLockWaitTest.commitEndsAtTheLimitOfALockingTransaction`.
