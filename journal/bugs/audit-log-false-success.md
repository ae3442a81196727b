# The audit log had `success` for requests that did nothing (part of KB201)

**Found by** a model tester: `access/audit-log-failed-kill-is-success`.

**Cause.** Every reply but `Failure` counted as a success. Five other replies can say that the request had no effect: a kill's result, a redirect, refused replicas of `trust-disk`, another plan after `init`, and a shard that
kept its write mode or has another standby.

**Fix.** `AuditEvents.findFailure` derives the result from the request and its reply, and the line's detail starts with the cause. It costs nothing measurable.

**Test.** `AuditFileTest.requestWithoutItsEffectIsAFailure`. The original script holds.
