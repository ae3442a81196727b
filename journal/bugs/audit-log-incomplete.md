# The audit log dropped changes of the cluster, and counted denials twice (KB144)

**Found by** model testers. One counted 2,700 denials for 1,800 pipelined commands. Another read that the systemd unit cannot write the manual's path.

| Cause | Fix |
|---|---|
| The limit of 200 events a second applied to administration too, and a flood of denials could fill the queue while the file was unwritable. | Only events that any client can cause are limited, and they get half of the queue. Once 24,576 events wait, administration is refused, so it is logged or does not happen. |
| A denied batch or group of RESP commands was logged, and then each command when it ran alone. | An attempt that is split after a denial has no event. |
| `ProtectSystem=strict` left `/var/log` read-only. | The unit has `LogsDirectory=probekv`. It was checked with `systemd-analyze verify`, not run under systemd. |

**Cost.** The queue can have 32,768 events instead of 16,384, at most about 45 MB. An operator is locked out of one server after at least 4,096 requests that it could not log.

**Still open.** Logins and denials beyond 200 a second for one source are counted, not listed, and data is served while the log is unwritable. Listing all needs back pressure on the connection, and refusing
logins would let a full log disk stop payments.

**Tests.** `AuditFileTest.administrationIsLoggedOrRefused` and `KeyAccessTest.eachDeniedCommandIsAuditedOnce`.
