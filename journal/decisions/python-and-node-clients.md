# The Python and Node.js clients use their Redis library only as a codec and a socket

Only Java had a client. The examples in other languages wrote about 35 lines of retries, which ignored `RETRY` and the
delay of `OVERLOADED`. On one shared connection, 264 of 500 locking checkouts got `ABORTED`.

## Decisions

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| Resends | The libraries' are off. One policy sees every attempt, so it knows whether one may have committed. | Their default resends hide a lost reply from the policy. |
| Connections | One for each open transaction. Node.js pipelines `execute`, and repeats it on its own connection after contention. | One shared connection: a lock wait delays the holder's commit behind it. |
| A paused server | A reply that is late by half of the failover timeout causes a `PING` on another connection. | A timeout on the reply cannot tell a pause from a lock wait of 10 s. |
| Routing | `SLOTS` from one server, every 5 s and at most every 250 ms during an outage | Choosing the connection by its loop (`local`): one process is limited by its own CPU first. |
| The result of `run_idempotent` | None is stored, and the return type says so. | A second key for it would need its own lifetime and key pattern, and Java would not see it. The fix is `RESULT` on `TXN.COMMIT`, which changes a peer message. |
| Record lifetimes | Only an expiry time | A relative one needs Java's `RecordDeadline` in each language. |
| Errors | One function parses the text, and applies each pattern only to its own codes. | RESP has no fields for the delay, the token or a permanent cause. |

At 1,000 servers and 4,000 shards, a `SLOTS` reply is about 250 KB, or 50 KB a second for each client process. A process opens connections only to the leaders that it uses.

## Measurements

The machine was busy (load average above 70), the client had one CPU and three servers shared three. docs/python-and-node.md has the
rates. Each change's own gain, for Node.js `execute` with 512 calls, in alternating runs of 4 s:

| Variant | Payments a second | Client's µs for each |
|---|---|---|
| As committed | 37,948, 37,630, 39,169 | 23, 23, 24 |
| Without routing | 33,666, 34,412, 31,870 | 25, 23, 25 |
| Without corking the socket until the turn ends | 29,540, 36,003, 30,423 | 30, 27, 32 |

`runIdempotent` costs Node.js six times as much as `execute`, and as much as Python. It has two round trips on a connection of its own, so no system call is shared. It was not profiled.

In one run of the fault check, every worker had finished 12 more transfers 1.5 s after the kill and 2.8 s after the pause. One further run had three saturating
processes (1,544 concurrent calls), a pause of 4 s and a kill: no call failed, and each process's sum of credits equalled its payments.
