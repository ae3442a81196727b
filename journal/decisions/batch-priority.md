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

A page costs a third of its duration, since a sparse prefix can pass 8 MiB for one entry. The duration counts up to 30 ms, because a first page mostly waits for a checkpoint. Scans have their own lane: behind
16 pages, a batch user's `GET` would miss its 2 s.

## Pacing pages was not enough

I assumed that a scan costs its pages. With those paced to almost nothing, payments still collapsed. A profile had the store's writer busier than both loops together, 97% of it in
`RetainedSnapshots.writePendingValues`: for each open long scan, every replica reads and stores the old value of every key that a payment writes. Sixteen scans multiply that by sixteen. Checkpoints then take
seconds, and the next scans' pins wait for them. So a batch user's scan is now only pinned. It gives up surviving a restart, which a named snapshot provides. Other users' scans still have that cost.

The runs had three servers with two loops on six CPUs of a busy shared machine, TLS, and [BatchLoad.java](../experiments/BatchLoad.java). Each is a single run. Even without the batch load,
the machine did not always hold the SLO, so they show the collapse and its end, and nothing about the SLO.

| Version | Payments a second | p99 of each second, ms: without the load | With it | Scanned and loaded keys a second |
|---|---|---|---|---|
| Pages paced, one server on one CPU | 5,000 | 7 to 16 | Up to 1,335, with thousands of failures | 1,500 and 2,583 |
| Pages paced | 20,000 | 19 to 42 | 494 to 5,079, with thousands of failures, and no recovery | 533 and 7,333 |
| Pages paced, profiled | 12,000 | 13 to 18 | 72 to 1,991 | 1,666 and 13,750 |
| Also not retained, profiled | 20,000 | 77 to 289 | 48 to 610, with 29 failures | 3,727 and 26,363 |
| Also a third of the duration | 20,000 | 9 to 38 | 17 to 42, but 115 and 85 while the scans started; no failure | 37,640 and 50,600 |

All of a Java client's full scans start at the empty prefix's shard, so they share one loop's lane. A page's whole duration counted the load twice, once in its queueing and once in the share; hence the third.

**Not measured:** the goal of payments at 60% of the sustained rate within the SLO. [batch-priority.sh](../experiments/batch-priority.sh) runs that on an idle machine with 32 cores.

## Metrics by user and label

Clients choose labels, and without TLS user names too. A server keeps 32 labels for a user and 256 pairs, so one team that puts order ids in its labels displaces no other. A loop
looks at the registry only for a pair that it has not seen, and caches the result, `(other)` too. An attempt costs two map look-ups and two adds.
