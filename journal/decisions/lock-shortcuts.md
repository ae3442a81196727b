# Shortcuts between locks, and knots

Figures are simulated unless they name processes. This entry replaces the mechanisms of hot-counter-detection.md and the
queue-order edges of deadlock-oracle.md. transaction-vertices.md replaces its budget for shortcuts.

## Problem

Edges led from each waiter to each holder, so their number was a product. Every limit of the detector bounded that product:
sampled holders, one hot counter a cycle, 32 waiters a queue, 2,048 members. With 500 upgraders the budget dropped 33 million probes.
Separately, a deposed leader confirmed edges of locks that it had lost.

## Changes

| Change | Replaces | Its own gain |
|---|---|---|
| A shard confirms its leadership before it answers a check | A documented exception | No victim through a deposed leader, against 47 in a million. It costs one round trip: a ring of 2 takes 15 ms instead of 12. |
| A shard nominates two upgrades of one lock itself | Probes to every holder | About 13 messages for each of 4,000 upgraders. On processes with zones 20 ms apart, all ended within 841 ms, with no election. |
| Stalled locks are the vertices of shortcuts | Holder queries, waiter statuses, wait queries in owner checks, counter probes and sampling | Cycles through two counters with 12,000 queued holders each break within 2 s; 9,000 took 3.6 s. |
| A probe divides into at most 8 paths | A table of visits at each coordinator | Two dense seeds with slow CPUs: the longest cycle fell from 2,220 ms to 1,040 and 860 ms. This was measured together with a change of the grant order. |
| Knots are searched at one shard | Joining every pair under a budget | See below. |

## Dense graphs

500 clients read shared and then write, on 100 to 400 keys, with links of 5 or 50 ms and 30 µs a message. Each row is the longest
cycle of four to six workloads, and the steps that shortcuts carried over the network in 4 or 5 s.

| Joins at a lock with many shortcuts | Longest, ms | Steps, thousands |
|---|---|---|
| All pairs of the best shortcut for each other end, under a budget | 2,440 to 4,720 | 510 to 2,388 |
| The 8 with the oldest members on each side | 1,640 to 3,600 | 256 to 1,894 |
| The 8 shortest | 2,620 to 4,060 | 183 to 1,728 |
| The 8 that had waited longest | 1,460 to 3,380 | 207 to 1,269 |
| The last, and one older partner for every other shortcut | 2,500 to 3,560 | 1,384 to 2,902 |
| No joins: collect the knot and search it | 900 to 2,140 | 17 to 39 |
| The same, with every second search on lasting shortcuts only (kept) | 980 to 1,860 | 19 to 53 |

The wrong guess was that a better choice of partners would do. Eliminating a vertex fills the graph whatever the choice, and overlapping
cycles shared their victims, so a round found about 30 of the hundreds that were needed. The search takes the transactions from the
oldest on and leaves out those that close a cycle, so its cycles can all be validated at once.

Collecting every stalled edge of a connected component would have been less code, and was not built: in a large stall one shard would
receive most of the cluster's waits, which is a central detector. Chains and rings never form a knot. A knot's collector is the shard at
which its joins would have ended anyway, and it receives fewer steps than before.

## Failures that the oracle found

| Seed of `--large` | Cause | Fix |
|---|---|---|
| 160, 224 | No nomination for 2 s. The suspected cause, not traced, was that shards renewed each other's pointer to a former collector. | A forwarded TTL is halved. |
| 126 | Each search chose a short cycle through a retried transaction that had just ended, and never the lasting one. | The search on lasting shortcuts |
| 1272, 1391 | Shortcuts went to a collector that had stopped, for about 1 s. Cycles lasted up to 2,340 ms. | The collector replies, and is replaced after 250 ms. |
| 62 | A starved waiter; see grant-order.md | |

Other changes altered these seeds' schedules meanwhile, so a later pass of the same seed is weak evidence. The runs of hundreds of seeds are
the check.

Large seeds stop retrying when their load ends. 500 clients that retry with shared locks on 15 keys and 50 ms links commit less than once
a second, which would take minutes to drain. Small seeds still retry until every transaction has finished.

## Queue-order edges

They led from a waiter to an earlier one, and existed only to avoid the victim of a cycle that would form later. Every waiter also waits
for the holders, so a set that can never proceed always has a cycle of hard and soft edges. The next holder is now chosen at the
handover, and age order keeps queues consistent: 1,000 requests that reach two queues in opposite orders drain without a victim. The
oracle therefore no longer counts edges between waiters. Removing these edges from the old code changed no workload of grant-order.md by
more than 16%, in either direction.

## Cost

A long chain that only drains sends its shortcuts every period. Beside rings of 10,000 on three processes that shared their CPUs, 1.6% of
the payments were refused with `OVERLOADED`; the detector's part in that was not isolated. After a zone cut on 400 servers, stalled
locks raise the detector's share of messages from 0.3% to 1.8% in one run and 2.8% in a later one, and it was still rising.

On 48 overloaded machines, detector messages reached 38% of all, with 13 deadlocks in 10 s. The samples did not say which types. One cause is
certain from the code: the reader of a counter with 255 stripes holds and waits on many shards, and each stalled hold went to each awaited shard in
a message of its own. Such a transaction's holds now go out once a period under a budget, and it forwards no probe. Budgets shrink, and the stall
interval grows, with the loop's queueing delay. `WideTransactionTest` covers the first; the machines were not measured again for this entry.
