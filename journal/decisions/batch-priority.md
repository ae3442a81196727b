# Batch work is paced before it starts, by the signal that already limits starts

**Problem.** In a model tester's two runs with 16 scanners, checkout p99 rose from 80–190 ms to 300–1,550 ms, and a server was marked slow. Nothing told a report from a payment.

**Decision.** Work that holds locks must never be delayed, so priority exists only before the first lock. The order is: holders of contended locks, other transactions, batch
work. `BatchQueue` gives each loop's batch users a share of the time, which falls with the loop's queueing delay as the start rate does. A normal transaction pays three reads of a flag.
It sends no message, so it is the same at 1,000 servers.

| Option | Assessment (by reasoning, unless it has numbers) |
|---|---|
| A second FIFO in `StartQueue` | It paces starts. A full scan starts once and then reads for minutes, and a load of 2,000 keys is one start. The queue also judges its backlog by its head's age, so a batch transaction that has waited would refuse payments. |
| Treat every batch request as bulk | `BulkQueue` pauses in whole milliseconds by a request's bytes, which is 0 for a page's request and for any small write. |
| A queue in front of the coordinator | It needs no change in `Transaction`. But the window of a dated `TXN.EXEC` counts from its arrival at the coordinator, so a wait before that could apply a request twice. |
| Priorities at the shards | Exact, but every call would carry one, and a waiting prepare holds locks. |
| Full speed without other traffic | A loop sees only the payments that it coordinates, and its batch work lands on other loops' shards. So a lane gets at most half of the time even then. |

A page costs its duration, since a sparse prefix can pass 8 MiB for one entry. It counts up to 30 ms, because a first page mostly waits for a checkpoint. Scans have their own lane: behind
16 pages, a batch user's `GET` would miss its 2 s.

## Metrics by user and label

Clients choose labels, and without TLS user names too. A server keeps 32 labels for a user and 256 pairs, so one team that puts order ids in its labels displaces no other. A loop
looks at the registry only for a pair that it has not seen, and caches the result, `(other)` too. An attempt costs two map look-ups and two adds.
