# The capacity of group transfers

## Problem

Group transfers lock 2 to 5 shared wallets one at a time. Their capacity is the number that can run without thrashing, divided
by their duration, so they were the first payments to fail when hops became slower.

Unless stated otherwise, figures are simulated: `bin/simulate timeline --no-scenarios --max-slowdown 1 --servers 9 --shards 18
--clients 4 --wallets 1000 --delay-ms 4 --jitter-ms 4` with only group transfers, and with the delay applied to the clients' packets
too. A hop takes about 8 ms. Latency is at 300/s; capacity is the commit rate from 6 to 14 s of an overload of 1,500/s.

## Each change

Each row adds to the one before. Ranges are of three seeds. All but the last had the [longer backlog](#a-spike) that was not kept. The
second row's code, with its own backlog, committed 524/s in one seed.

| Change | p50, ms | p99, ms | Capacity, commits/s |
|---|---|---|---|
| No direct lock steps | 184 to 208 | 533 to 619 | 483 to 571 |
| Direct steps, only on values older than the attempt | 128 to 131 | 305 to 330 | 436 to 469 |
| A first lock does not await its permit | 119 to 122 | 299 to 346 | 406 to 471 |
| Direct steps read later and undecided writes | 114 to 119 | 220 to 232 | 651 to 716 |
| The limit on the depth of waits, with more permits | 114 to 115 | 204 to 226 | 1,027 to 1,047 |
| A retry passes the backlog (p99 in overload: 2.8 s instead of 6) | 114 to 116 | 245 to 252 | 995 to 1,012 |
| Direct requests wait at their shard | 112 to 117 | 215 to 224 | 1,100 to 1,122 |
| The last row without direct steps | 162 to 166 | 387 to 408 | 791 to 845 |
| The final code | 113 to 115 | 203 to 226 | 1,076 to 1,153 |

## A permit without a round trip

A shard reports a new transaction to its pool and starts it at once. A pool that is full tells all its shards, twice a second.
Answering only the excess requests was rejected on paper: on 400 servers a shard starts one group transfer a second, so each of a
pool's 200 shards would admit one too many, against a limit of 44. A shard also waits for the pool once it has its own least share
of permits, which bounds a burst that precedes the notice.

## The depth of waits

A transaction that waits for a congested key and blocks another lock holder is aborted. That lets a pool run 0.22 to 0.25
transactions for each key instead of 0.1.

| Option | Commits/s at 0.22 permits a key, 1,200/s offered | Assessment |
|---|---|---|
| The waiter's shard aborts it at once | 903 | No `DEADLOCK` in 8 s: the members of real cycles got `ABORTED`. |
| Only if the holder's coordinator has no call pending at that moment | 387, at 0.2 | It misses most chains, and locking thrashes. |
| The holder's coordinator keeps the victim until the holder does not wait | 967 | Kept. The victim is then on no cycle. The further hop costs nothing measurable. |

A cycle can still close while the abort is on its way. The last option also repeats its notices at a handover, which gave 1,044
instead of 809 at 0.5 permits a key, and nothing at 0.25.

**The aborts hide conflicts from the pool.** With a target of 32% blocked holders, which they never reach, the limit rose until
throughput fell to 221/s. The target is now 22%, and the limit at most 0.5 permits a key instead of 2.

**Which backlog.** Requiring the 128 queued requests at which refusals begin let thrashing start first: in the spike below, at
`--delay-ms 1.5`, 769 transfers failed instead of none. Any backlog therefore suffices for the Java client's retrying calls, whose
callers see no error. Other attempts are aborted only from 128 on. Without the client's retries and direct steps
(`bin/simulate deadlocks contention --servers 6 --shards 12 --wallets 400 --hop-ms 4 --seconds 12`), 1,255/s commit instead of 1,090.

The rule that aborts a holder's wait after 2 s stays: it also ends chains that formed before the backlog.

## A spike

800/s, which is the full load for 1,000 wallets, then 1,600/s for 15 s. The later runs have four pools, so that a pool has as many
wallets as on 400 servers. `--jitter-ms` equals `--delay-ms`. At 0, payments on 400 simulated servers have a p50 of 21 ms.

| `--delay-ms` | p50 at 800/s before, ms | Failed of 24,000, before | p50 after | Failed after |
|---|---|---|---|---|
| 0 | 35 | 0 | 30 | 0 |
| 0.5 | 47 | 1,706 | not run | not run |
| 1 | 61 | 6,278 | 53 | 0 |
| 1.5 | 76 | 9,494 | 64 | 0, 0 |
| 1.75 | not run | not run | 70 | 0, 0 |
| 2 | not run | not run | 76 | 316 |

Letting the permits' backlog wait 3 s, and last 20 s, gave no failure at 2 and 179 at 2.5. It was not kept: the backlog then took over 5 s to
drain, and lasting overload had waits of seconds for those 20 s.

## Real processes

Three servers on 12 virtual CPUs of a shared machine, `--zone-rtt-ms 2`, 200 wallets and only group transfers, in steps of 3 s.
Three alternating runs each; every audit passed.

| Offered | Before | After |
|---|---|---|
| 1,000/s: p50, and p99, in ms | 9.9 to 10.3, and 20 to 23 | 7.3 to 7.4, and 15 to 16 |
| 2,000/s: p50, and p99, in ms | 15 to 43, and 51 to 86 | 9.2 to 9.4, and 25 to 69 |
| 3,000/s: commits/s, and failures | 1,876 to 1,912, and 459 to 895 | 2,731 to 2,893, and none |
| 4,000/s: commits/s | 1,886 to 2,060 | 1,882 to 2,656 |
| 6,000/s: commits/s | 2,139 to 2,253 | 2,212 to 2,498 |

Far beyond capacity the gain shrinks to a tenth. The cause was not isolated.

Without added delay, in three alternating runs each, the highest rate within the SLO did not change by more than the noise:

| p99, in ms | Before | After |
|---|---|---|
| `payments` at 90,000/s | 90, 26, 16 | 30, 17, 52 |
| At 105,000/s | 49, 27, 102 | 81, 31, 33 |
| Its group transfers, over steps of 60,000 to 105,000/s | 384, 90, 503 | 172, 79, 129 |
| `payments-locking` at 9,000/s | 8, 10, 15 | 13, 19, 11 |
| At 11,000/s | 69, 110, 10 | 697, 51, 21 |

Two earlier pairs, whose builds differed in other commits too, had a `payments` p99 at 80,000/s of 27 and 37 ms before, and 75 and 65 after.
