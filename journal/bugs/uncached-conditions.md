# Conditions on many uncached bytes

Model testers got `ERR ... exceed the limit of 16777216 bytes` for `IFEXISTS` on 40 values of 1 MiB after a restart, also for the resend of a
`TXN.EXEC` that had committed.

**Cause.** `CallLoader` applied the limit of a reply to a prepare, which returns no values.

**Fix.** `ConditionChecker` evaluates the conditions in steps, under the prepare's locks: it passes those whose keys are cached, and
loads the next few. A higher limit would only have moved the error. No limit at all would have evicted the first values
before their use, and then blocked the loop to read them again.

**Cost.** Such a commit holds its locks while it reads the disk, for at most its lock timeout.

**Test.** `ExecutionTest.conditionsOnMoreUncachedBytesThanOneReplyAreAllChecked`.
