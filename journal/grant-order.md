# Granting first to waiters that block others

With FIFO queues, a free key often goes to a transaction that holds nothing, while one that holds
other contended keys keeps waiting. Figures are commits a second in the simulator (six servers, 1 ms
one way, one seed a cell). `MAX_PASS_COUNT = 0` in `WaitQueue` gives FIFO.

## Which waiter goes first

Group transfers on 400 wallets, with an early version of contention admission:

| Rule | 32 clients | 512 clients | Mean recovery from a 1 s stall |
|---|---|---|---|
| FIFO | 1,597 | 1,034 | 1,975 ms |
| The first waiter that blocks another | 1,716 | 1,518 | 1,829 ms |
| Most lock requests so far, then blockers | 1,734 | 1,573 | 1,608 ms |
| Blockers, then most lock requests (chosen) | 1,684 | 1,580 | 1,558 ms |

## Gain with the final admission

| Workload | FIFO | Blockers first |
|---|---|---|
| 2 of 10 keys, 64 clients | 87 | 378 |
| 2 of 100 keys, 64 clients | 1,311 | 2,991 |
| 2 of 100 keys, 256 clients | 52 | 3,403 |
| 2 of 1,000 keys, 64 clients | 7,141 | 7,151 |
| 2 of 1,000 Zipf keys, 64 clients | 393 | 650 |
| 3 of 100 keys, 64 clients | 716 | 799 |
| 3 of 100 Zipf keys, 256 clients (the largest loss) | 252 | 230 |

It is kept. The cost is fairness: a head can be passed 8 times, by waiters among the first 64. It has
not been compared on real processes or on `payments-locking`.

## Blockers beyond the first 64 waiters

`payments-locking` collapsed just above its peak: offered 13,000/s, it committed under 9,000/s. A holder of
one merchant waited at the tail of another's long queue, where no promotion saw it, so its own merchant's
queue grew long too. Each queue now lists its blockers, and the first is always a candidate.

Simulated checkouts at 6,000/s with one second at twice that rate, two seeds:

| Rule | Commits in the ninth second after the burst | Aborts | p99 back under 50 ms |
|---|---|---|---|
| The first 64 waiters | 3,563 and 3,547 | 2,273 and 742 | not within the run |
| Any blocker | 5,916 and 5,919 | 6 and 4 | in the fourth second |

On real processes, 14,000/s offered then gave 13,695 to 14,029/s in three runs. Other changes landed
between the two real-process builds.
