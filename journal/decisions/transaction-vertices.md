# A vertex for a wide transaction

All figures are simulated.

## Problem

A shortcut led from each stalled hold of a transaction to each lock that it awaited. Above 8 of both, the pairs were sampled under a
budget. With 1,000 holds, 1,000 waits and no probes, a cycle through one pair outlasted 2 s in all four cases of `TransactionVertexTest`
that have one.

## Options

| Option | Shortcuts a period for 1,000 holds and 1,000 waits | Outcome |
|---|---|---|
| Every pair | 1,000,000 | Not built |
| Sampled pairs | At most 4,000 a loop, chosen at random | Deleted, with its budget |
| A vertex for every transaction | 2,000 | Not built: it doubles the steps of ordinary rings and delays each by up to a period |
| A vertex for a wide transaction | 2,000 | Kept |

The vertex is a virtual lock that the transaction both waits for and holds, as in an upgrade. So no message changed, and the edges of a
nomination, which omit such a pair of steps, are the same as before. Validation never sees a vertex.

It is hosted in a table that has just reported one of the holds, because the coordinator knows that table's epoch and not those of the
shards on which it waits. It ranks above all locks, so a path reaches it only if something leads to the held lock.

## The knot search

| Difference | Treatment |
|---|---|
| A cycle has two edges of its youngest member | The edges into that member's vertex are added before the others are tested. |
| An upgrade is a path from the vertex to itself | That pair of edges is skipped. |
| 1,000 edges leave one vertex | Their searches share the visited vertices. |

`KnotSearchTest` compares the victims with those of a shortcut for each pair, on 3,000 random graphs.

## Failures that the oracle found

| Seed of `--large --wide` | Cause | Fix |
|---|---|---|
| 29: a soft cycle of 2,460 ms | Read from the code, not traced: a search reordered one wait of each transaction, and a wide one has dozens. | Each soft wait is its own candidate. |
| 189: a hard cycle of 2,380 ms | The collector's server was saturated. 19,310 of the 22,876 steps that it received in a second were pairs of transactions below the threshold of 8 holds. | The threshold is 2 holds. |
| 225: a hard cycle of over 2 s | Not traced. Like 189, it has 500 clients and 50 µs a task. | |

The wrong guess was that 8 holds times the waits is close enough to linear. Each fix changes the schedules, so a later pass of these seeds
is weak evidence; the check is the runs in docs/deadlock-detection.md.

Before this change, `--count 2000` had 422,254 victims and a longest cycle of 880 ms, and `--large --seed 2000 --count 700` had 654,206 and
1,640 ms, with no failed seed. Those longer runs were not repeated.

## Failover of a collector

`KnotFailoverTest` drops only the knot messages of the collector's server, so its locks keep their rank in the knot. Without the reply
timeout, two of three seeds took 28 s. With it, the slowest of 20 took 1,430 ms: each shard waited for its own timeout in turn, and an expiring
pointer restarted it. Now a shard reports its timeout to the next collector, and the slowest takes 628 ms.

Resending the unanswered shortcuts to the successor was worse. With two dead tables they moved between those for ever, and cycles lasted 9 s.
