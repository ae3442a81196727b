# Memory budget and bulk work

Bounds counted items: transactions, queued messages, pending requests. An item may be 1 KiB or 9 MiB, so 64 puts of
1 MiB or 220 transactions with large locks exhausted a 1 GiB heap. Bulk writes also got the same start rate as payments.

## Memory

| Option | Assessment |
|---|---|
| A byte limit on each queue | The limits must sum to the heap for every number of shards and peers, so each is too small. |
| Refuse when the collector reports a full heap | Late, unavailable to the simulator, and it cannot tell whom to refuse. |
| One budget with a bulk and a small class | 30,000 transactions just under the class boundary fill it and refuse payments. |
| One budget, of which a holder loses a sixteenth for each doubling of its size (chosen) | No size can take the room of a smaller one. |

It replaces the count of a loop's queued messages, of a connection's pending requests and of messages behind a dial,
the 48 MiB limit of each peer connection, the separate budget of client buffers, and the 32 MiB cache of each Raft log.

A full queue drops calls at a quarter of the budget, because coordinators resend them, and other messages at half.
Small messages pass bulk ones on a busy connection. Passing within one Raft stream would cause a rejection and a probe,
so streams keep their order and take turns. Ordering messages within a turn was not built: all output leaves at its end.

## Latency

Three servers with one loop and 1 GiB, 500 payments a second. Single runs on 32 cores that other builds kept at a load
of 15 to 25, so the figures show only large differences. Cells are the payments' p50 and p99 in ms; alone they were 3 and 6.

| Each step adds | 128 puts of 1 MiB | 32 puts of 10,000 keys |
|---|---|---|
| The budget, and a window of 1 MiB of running bulk work per coordinator | 33, 401 | 42, 341 |
| A pause of three times an operation's duration | 6, 174 | 12, 75 |
| Data in memory instead of on disk (a test of the cause; not kept) | 6, 529 | 12, 58 |
| 8 MiB collector regions, data in memory | 8, 56 | 13, 77 |

- **A window alone is not enough.** It keeps one bulk operation in progress at all times, and a payment meets it at each
  of its hops. The pause cost 6 to 18% of the bulk rate, and applies only while small transactions arrive.
- **The disk was a wrong guess** for the tail of large puts. In 1 MiB regions each value is a humongous object, which
  started a collection every 30 ms.
- **One run still died**, with 426 MiB of its heap in use. A 64 MiB checkpoint needed a contiguous 128 MiB array.
  Checkpoints are now at most half of that, and a leader refuses bulk writes before its store's backlog stops it.
- **Waiting requests filled the bulk share**, so that shards would refuse the request whose turn had come. They now get a
  quarter of the budget.
- **Pausing a connection while its bulk requests wait** was not built. It also holds back that client's payments, its pings,
  and the commit whose locks the bulk request needs. A connection pauses only after a refusal, for a bounded time.

## Result

The final design ran every load at its size and at ten times that, twice, with 500 payments a second. No server died, no election
happened and no payment failed. **The latency target is not shown.** The machine's load was 45 to 70, and payments alone had a p99 of
25 and 45 ms.

| Load | Payment p99 in the two runs, ms |
|---|---|
| 64 puts of 1 MiB (one run) | 246 |
| 128, and 1,280 | 356 and 86; 81 and 59 |
| 32 puts of 10,000 keys, and 320 | 109 and 89; 992 and 178 |
| 220 transactions that lock 8 MB, and 2,200 (about 450 were sent in the time) | 154 and 258; 229 and 183 |

The first load after a start was the slowest of the large puts in both runs. An operation is never split, so a payment that meets
one waits for all of it; so does one that arrives while a refused request of 8 MB is decoded.
