# The LOCK_TIMEOUT rule excused too much

**Found by** a model that read the checks. The rule had been relaxed twice after failed runs.

**Cause.** A `TXN.EXEC` with an unknown outcome counted as the holder of its keys for ever, so a leaked lock passed. So did a
plain write without a reply. All commands of a pipeline were timed from its sending, so one real wait excused several errors.

**Fix.** Such a command may hold its locks for 10 s after its reply or disconnection. Each `LOCK_TIMEOUT` in a pipeline of
plain commands needs its own 1.3 s.

**Test.** checks/test_error_rules.py.
