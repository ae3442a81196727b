# Scans of old snapshots reported a healthy shard as unreachable

**Found by** a model tester. Four of eight scans after 800,000 writes got `UNAVAILABLE` without a fault.

**Cause.** `HistoryReadQueue` deferred them without a limit, and a coordinator gives up a call after 10 s of silence.

**Fix.** After 8 s the shard answers with the true reason, `OVERLOADED`.

**Tests.** `OldSnapshotReadTest.scanThatWaitsTooLongReportsOverload`; checks/bugs/core/late-scan-false-unavailable.py.
