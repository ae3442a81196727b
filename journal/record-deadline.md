# Requests that outlived their idempotency record

Model testers moved money twice with one `TXN.EXEC`, `execute` or `runIdempotent`. The record's TTL was 2 to 5 s, and the fault a cut or
pause of 6 to 9 s. At a floor, the call reported `CONDITION_FAILED` for a payment that had committed.

**Cause.** An absent record was taken as proof that the request had not committed, at any time. A retry could follow the expiry of the
first attempt's record. An abandoned attempt could wait in a paused server's socket, a lock queue or the network until the
retry's record had expired, because all its timeouts were relative.

**Fix.** A call whose record expires has a deadline, `RecordDeadline`: half of the TTL after its start, less 0.5 s for the clock difference.

- `runIdempotent` locks the record first, so the client checks the deadline when that read returns. A late commit needs that lock.
- An `Execute` carries the deadline in the cluster's time, and each shard checks it when the prepare has all its locks. A client's
  connection gets a lower bound of that time from a ping.
- The deadline is at least 2 s away, so that a TTL of 1 ms still works. After an unknown outcome it moves to before the first
  record's earliest expiry, and a retry keeps the record until the earlier attempts' deadline. Without a fault, records expire on time.

A RESP server cannot know how long a command was in its socket. After a pause of its loop, `PauseMonitor` therefore dates the commands
of the next second to the pause's start.

| Rejected | Why |
|---|---|
| A minimum TTL, or only ending the retries | A longer pause has the same effect. |
| A check at the coordinator | The prepare can still wait for a lock, or arrive late. |
| A deadline of a whole TTL | The caller's resend, 1 s after the first copy, would then retry for 1 s beyond that copy's record. |
| A deadline for each attempt | A cut-off server's attempts all fail definitely, while a resend commits elsewhere. |
| A timestamp in every `Pong` | Clients from before 1.0.0 cannot read an added component, so the ping must ask for it. |

A second model tester broke the first version four times, each with a repeat that waited 7 s for a lock. A shard of 1.0.0 ignored the deadline.
A client of 1.0.0 sent none, and a cluster of version 1 dropped it. So the deadline now also limits the attempt's timeout, and a request without
one gets it from its arrival. After a failed lock wait, the coordinator reads the record without a lock, because an old client's retry would be too late.
Fourth, a function with its own record read that last. Only `runIdempotent` now exempts the reads after its first.

**What no protocol can prevent.** A `TXN.EXEC` has no time of its own. If the network delivers a client's first copy after the record
of its resend has expired, the server sees the same bytes and the same state as for a new request, which it must execute.

**Cost.** A call with a TTL of 5 s gives up after 2 s, with `OUTCOME_UNKNOWN`. Requests and prepares with a deadline are 15 to 25 bytes
longer. Their connection pings every 10 s, and after a minute without such a request, the next one waits for a ping. Servers drop a Java
client's deadline until `upgrade finalize`; until then, a request that waits in a socket can still apply late, as can the retries of a 1.0.0 client.

**Tests.** `ClientOutcomeTest`, `ExecutionTest` and `ExecOutcomeTest`.
