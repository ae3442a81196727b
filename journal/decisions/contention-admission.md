# Contention admission

Figures are from the simulator: six servers, six shards, 1 ms one way, no CPU cost.

## Problem

Group transfers lock 2 to 5 of 400 wallets in random order. 32 clients committed 1,597 a second, 128
committed 226, and 512 committed 39. At 70% of the peak rate, one holder that stalled for 1 s left
about 20 commits a second, with no recovery. Detection was not the limit. Almost every key was held
by a blocked transaction, and each key that became free went to a new transaction, which then blocked.

The cure is to limit the transactions that hold locks on those keys, without a global counter and
without slowing other keys on the same shards.

## Recovery from a stall

Refusing a first lock whose holder is blocked was rejected without a run: it also refuses a
transaction that only waits beside a cycle, and new transactions still enter through free keys. All
options below delay and refuse nothing.

| Option | 512 clients, commits/s | Recovery after a 1 s stall |
|---|---|---|
| None | 39 | none in 6 s |
| Transactions that hold locks go first, no limit | 92 | none in 6 s |
| Permits for queued first locks, 0.08 per key with a stalled, waiting holder | 244 | partial after 3.5 s, then a relapse |
| The same, but a key stays marked when its queue is empty | 898 | 2.5 to 3.5 s |
| And a permit is used only on a free lock | 1,082 | 2 to 2.5 s |
| And a key weighs almost nothing until its stalled holder releases | 1,034 | 1.7 to 2.4 s |
| And blockers go first (grant-order.md), with weight 0.06 | 1,640 | 1.0 to 2.1 s |
| The last row on 48 shards | 1,161 | 1.45 to 2.4 s |

## Bursts, and the cost to other workloads

A stall takes 200 ms to detect, and a burst of 100 arrivals starts thrashing sooner. The first column
is the share of group transfers slower than 400 ms, at 600 a second on 200 wallets with such a burst
every 3 s. The others are commits a second.

| A key is marked when | Slow | 2 of 100 keys, 256 clients | 2 of 1,000 Zipf, 64 clients | 3 of 100, 16 clients | 3 of 100, 256 clients | 3 of 1,000, 256 clients |
|---|---|---|---|---|---|---|
| Never | 72% | 3,403 | 650 | 893 | 271 | 7,587 |
| Its holder is stalled and waiting | 19% | 1,210 | 650 | 893 | 695 | 8,454 |
| Or any lock holder queues for it | 0% | 1,871 | 313 | | | |
| Or a blocker queues for it | 1.9% | 1,842 | 377 | | | |
| Or a third or later request queues for it (chosen) | 0% | | | 711 | 721 | 6,771 |

Empty cells were not run. The wrong guess was that one limit suits every workload. Two-key transfers
do not thrash, and pacing cost them up to 64%. So all marking now requires that a third or later
request has recently queued on the shard, and a shard has at least two permits except after a stall.
The chosen rule still costs up to 20% near the peak of three-key transfers. A faster rise of the
weights (1.04 up, 0.8 down, against 1.05 and 0.5) reduced that to 15%, but left 3.9% slow.

## Bug found by review

A deferred request waits for a free lock, so it has no edge in the wait-for graph. Permits were first
renewed for as long as their transaction waited. A transaction that held a lock on another shard
could then be deferred behind a permit whose owner waited for it. Now every permit expires within
2 s, and a deferred transaction that blocks another is granted at the next tick.

## Early refusal

A first lock is refused with `OVERLOADED` when the exclusive waiters, times the mean handover
interval, exceed 8 s. One stalled holder barely changes that mean, so it causes no refusals.

## Open: CPU-starved processes

With a load average above 55 on 16 CPUs, `ordered-locking` committed 20 a second while its short lock
timeouts caused 640,000 retries. Unmarking a key when a deferred request is cancelled within 250 ms
gave 56 in one run. `thrash` committed 64 a second of 500 offered, with few deadlocks. When every hold
lasts 200 ms, all keys look stalled, so admission may be too strict there. This has not been separated
from the lack of CPU.

## Bug found by `hot-counter`

A first lock on a key with constant adds timed out: permits were used only on a free lock, and that
key was never free. A permit is now withheld only behind an exclusive holder, and at most 4 times.
The figures above predate this fix.

## Redesign: shared permit pools

Everything above describes permits by shard. With 2.5 wallets a shard, that is a fraction of one permit. On 400
servers 50 of 1,500 group transfers a second committed; `bin/simulate deadlocks contention --hop-ms 12` gave 53.
Rules for one key or shard see too few transactions to react before all wallets are held, and wait-depth limits
abort holders, so neither was built. Neighbouring shards now share one adaptive limit.

| Commits a second, one seed | By shard | Best global cap tried | Pools |
|---|---|---|---|
| 2,000 wallets, 12 ms hops | 53 | 1,470, p90 251 ms | 1,451, p90 700 ms |
| 8 ms hops, with 1 s stalls | 936, falling to 5 | 1,471, p90 132 ms | 1,472, p90 146 ms |
| 20 ms hops | not run | 934 | 869 |
| 8 ms hops, 1 of 99 servers 100 ms slower | not run | 815 | 780 |
| 200 wallets, 3 servers, 3,000 offered | 1,211 | 2,203 | 1,976 |
| The same at 1,500, with a 1 s pause every 5 s, four seeds | 1,172 to 1,422 | 1,436 (one seed) | 1,271 to 1,425 |

The pools' first four rows used a target of 17% and a floor of 0.06 permits a key; the final values are 18% and
0.08. With the former, two closed-loop cases were worse than by shard: 512 clients that start at once on 400
wallets committed 1,068 instead of 1,781, and 256 on 3 of 1,000 keys 5,613 instead of 6,771.

| Step | Before | After |
|---|---|---|
| Deep requests mark keys before they conflict, and permits are renewed (20 ms hops; measured together) | 42 | 602 |
| The signal is first locks that queue, not first locks that block a holder, and refusals renew marks (together) | 602 | 783 to 947 |
| The signal is the share of blocked holders; the last one stays flat while locking thrashes (12 ms, 2,000 offered) | 1,088 | 1,438 to 1,553 |
| A lasting backlog is cut to 100 ms (p50 on 200 wallets) | 1,610 ms | 119 ms |
| A new leader defers requests for held keys for 2 s (pauses, four seeds) | 793 to 1,255 | 1,271 to 1,425 |

Granting by age, and keeping permits in a stalled queue, showed no gain of their own beyond the seeds' spread.

One wrong rule reached 400 real servers: any queued exclusive request marked its key. Settlements behind adds
marked thousands of merchants, which delayed settlements by 3 s and multiplied the wallets' permits. The
simulation had only group transfers. Now only deep requests mark, and only keys on which transactions start count.

[A limit on the depth of waits](../measurements/wait-depth.md) and other changes later doubled the pools' capacity.

## Overloaded keys that are locked last

`payments-locking` already ran at its keys' capacity: 16 fee accounts, held for one round trip each. The excess
timed out because it reaches those keys holding a customer's lock, when it may not be refused. `LabelLimits`
refuses at the start instead.

| 1,500 checkouts a second for 45 s | Commits/s | p50, ms | `LOCK_TIMEOUT` | `OVERLOADED` |
|---|---|---|---|---|
| 25 ms hops, before | 355 | 7,162 | 36,789 | 0 |
| After | 336 | 809 | 3,694 | 46,826 |
| 10 ms hops, before | 840 | 2,523 | 20,223 | 0 |
| After | 826 | 514 | 6,404 | 20,353 |

With 64 fee accounts only the top merchants are overloaded. A first version limited that too, and fell from 1,189
to 918, so the limit now needs a slow majority for 3 s. Those merchants' excess still times out.
