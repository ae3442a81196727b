# Requests that outlived their idempotency record

An [absolute expiry](record-expiry.md) later replaced most of the dating described here.

Model testers moved money twice with one `TXN.EXEC`, `execute` or `runIdempotent`. The record's TTL was 2 to 5 s, and the fault a cut or
pause of 6 to 9 s. At a floor, the call reported `CONDITION_FAILED` for a payment that had committed.

**Cause.** An absent record was taken as proof that the request had not committed, at any time. A retry could follow the expiry of the
first attempt's record. An abandoned attempt could wait in a paused server's socket, a lock queue or the network until the
retry's record had expired, because all its timeouts were relative.

**Fix.** A call whose record expires has a deadline, `RecordDeadline`: half of the TTL after its start, less 0.5 s for the clock difference.

- `runIdempotent` locks the record first, so the client checks the deadline when that read returns. A late commit needs that lock.
- An `Execute` carries the deadline in the cluster's time, which its coordinator checks [under the record's lock](../bugs/deadline-with-unsynchronized-clocks.md),
  and each shard when the prepare has all its locks. A client's connection gets a lower bound of that time from a ping.
- The deadline is at least 2 s away, so that a TTL of 1 ms still works. After an unknown outcome it moves to before the first
  record's earliest expiry, and a retry keeps the record until the earlier attempts' deadline. Without a fault, records expire on time.

A RESP server cannot know how long a command was in its socket. After a pause of its loop, `PauseMonitor` therefore
[dates commands to the pause's start](../bugs/repeated-pauses.md).

| Rejected | Why |
|---|---|
| A minimum TTL, or only ending the retries | A longer pause has the same effect. |
| A check at the coordinator, without the record's lock | The prepare can still wait for a lock, or arrive late. |
| A deadline of a whole TTL | The caller's resend, 1 s after the first copy, would then retry for 1 s beyond that copy's record. |
| A deadline for each attempt | A cut-off server's attempts all fail definitely, while a resend commits elsewhere. |
| A timestamp in every `Pong` | Clients from before 1.0.0 cannot read an added component, so the ping must ask for it. |

A second model tester broke the first version four times, each with a repeat that waited 7 s for a lock. A shard of 1.0.0 ignored the deadline.
A client of 1.0.0 sent none, and a cluster of version 1 dropped it. So the deadline now also limits the attempt's timeout, and a request without
one gets it from its arrival. After a failed lock wait, the coordinator reads the record without a lock, because an old client's retry would be too late.
Fourth, a function with its own record read that last. Only `runIdempotent` now exempts the reads after its first.

Testers' scripts then still paid twice after a pause of 9 s, before `upgrade finalize` and from a 1.0.0 client. Reading the code found a third case.

| Case | Fix |
|---|---|
| Cluster version 1 dropped the client's deadline. | `ClientConnection` keeps it at any version. It is never stored, so a rollback is unaffected. |
| A 1.0.0 client sends no deadline. | It repeats a failure's age in all later attempts. `ImplicitWindows` refuses its first attempt with the current time as the age, and counts the deadline from the age. The record lives at least until then. A call that allows no retry has one attempt, which counts from its arrival or the start of a pause. |
| Back pressure kept a `TXN.EXEC` in its socket. | `InputBacklog` dates it to the start of the back pressure, or of a pause, until the socket is empty. |

A model tester then paid twice without a fault (`begin-outlives-record.py`). A `TXN.BEGIN IDEMPOTENCY ... EX 5` waited 7 s for the record's lock, behind
a copy whose commit waited on another shard. A TTL counts from the prepare, so it found no record. `TokenTransaction` now has the same deadline.

Half of a TTL of a day made callers stop after 12 hours. The deadline is now also no later than the latest end of the call's last attempt. A TTL
that only exceeds the last copy's start cannot suffice: a copy that starts a moment before the expiry arrives after it, and equals a new request.

A model tester found two false refusals in those fixes. A pipeline of 4,000 payments never left back pressure, so all its commands dated from its start.
A connection with expiring records now reads ahead, while the buffer budget has room, and dates each buffer. And a 1.0.0 caller that passed a failure's age
to `withAge` was refused for good. Assigned ages are now marked, and reported ones are not.

Such a call then counted from each attempt's arrival, so a delayed attempt paid twice in the simulator. It repeats nothing of any reply, but its
caller's age also precedes all its attempts. Its deadline is now 5 minutes after that age, or half of the TTL if that is later, and its record
lives until then. A refusal carries the current time as its age, for the caller's next call. Refusing the first attempt on each connection was rejected:
nothing shows that the second was sent after the refusal.

A model tester then got `LOCK_TIMEOUT` for a committed payment, because its record had less than those 5 minutes left and was ignored. That reply is now
`OUTCOME_UNKNOWN`. The record is also read after a failed lock wait if it has no TTL, since a 1.0.0 client reports its last attempt's error.

`PauseMonitor` alone was rejected for old clients, because it sees neither a delay in the network nor a late retry.

**A delay in the network.** A client that gives up closes its connection, so a delayed `TXN.EXEC` is followed by the connection's end, within a
round trip. The server started the command first, and its commit won the race. A command that follows a gap of its whole window, or of a shorter TTL, now waits for
up to 250 ms (`IdleGaps`), and is dropped if the connection ends. That is a quarter of its `TIMEOUT` at most.

Dating every command to its connection's previous one was rejected. An idle connection's payments would all get `OUTCOME_UNKNOWN` first, a pool
would resend them on other idle connections, and the second argument below shows that one could still apply twice.

**What no protocol can prevent.** Take two runs in which a server receives the same `TXN.EXEC` at the same time, on an idle connection.
In one, the network has delayed it, and its resend's record has expired. In the other, the client sent both commands when they arrived, and reuses
an expired key. All servers receive the same bytes at the same times, so they execute it in both runs or in neither. Neither would mean keeping
every key for ever, since a deleted key equals a new one. RESP has no request from a server, and its clients repeat nothing of a reply.
Refusing doubtful commands does not help either. A server that ever applies a payment accepts some sequence of copies on one connection, such as
a refused one and its resend. A client that gets no reply may send that same sequence, and then succeed on another connection. The network, or a proxy
that answers TCP's keep-alives, later delivers each copy at the time at which the first client sent it.
An abandoned `TXN.BEGIN IDEMPOTENCY` is safe, because its commit needs the token. The same argument covers two calls of a 1.0.0 client, and its `runIdempotent`
retrying after the TTL: a retry after a lost connection equals a new call.

A second review looked for ways around the argument's premises, and found none. It uses no clock, so locking the record first changes nothing. A digest that outlives
the record only moves the limit, unless it stays for ever, and then `EX` frees neither the space nor the key. Refusing the first command after every idle gap is one of
the sequences above. TCP's timestamps and acknowledgements end at a proxy. A send time in the command would help only callers that supply it,
and those can already omit `EX` or use `TXN.BEGIN IDEMPOTENCY`.

**Cost.** The first `TXN.EXEC` after an idle time of half its TTL, or 5 minutes, takes up to 250 ms longer. A call with a TTL of 5 s gives up after 2 s, with `OUTCOME_UNKNOWN`. Requests and prepares with a deadline are 15 to 25 bytes
longer. Their connection pings every 10 s, and after a minute without such a request, the next one waits for a ping. An `execute` of a 1.0.0 client with
a record TTL takes one more attempt, its record lives for up to 2.5 s with a shorter TTL, and it can commit for at most 5 minutes. With `withAge`, its record lives for up to 5 minutes with a shorter TTL. Past its deadline, it
gets the stored outcome or `OUTCOME_UNKNOWN`. Behind 8 MiB of unparsed input, a `TXN.EXEC` can count as older than it is, by the time for 64 MiB of input.

**Tests.** `OpenRespBugsTest` has the open connection as an expected failure. `ClientOutcomeTest`, `ExecutionTest`, `ExecOutcomeTest`, `ImplicitWindowTest`, `InputBacklogTest`, and `checks/bugs/outcomes/*-runs-late.py`.
