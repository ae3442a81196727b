# The Java client's call queue

In the one-machine spike the generator reached 250,000 calls in flight, and its backlog outlived the spike.

## The cause

New calls shared Netty's task queue with the flushes and timers of running transactions, and Netty 4.2 runs tasks for up to 1 s before
it reads a socket. A backlog of new calls therefore delayed each step of each lock holder, and nothing limited its wait.

## Options

| Option | Verdict |
|---|---|
| Refuse on the caller's thread behind 1,024 calls and 100 ms ([patch](../experiments/call-backlog.patch)) | It refuses a large batch that the cluster can take, and lock holders still wait behind the backlog. |
| A queue of its own, 256 starts in a turn, and a 50 ms limit only in overload | Chosen. |
| Overload begins with a coordinator's first refusal | Rejected without a run: after a failover, retries absorb refusals and no call fails. It begins with the first call that fails. |
| Refuse only arrivals | Rejected without a run: at five times the capacity, a queue whose head is 50 ms old holds 250 ms of work. |
| Refuse only on the loop | Rejected without a run: the loop would run every refusal's callbacks, which has no bound. |

## Each change in turn

The command is in [performance.md](../../docs/performance.md#other-loads). These are single runs on a machine whose other load
varied, some with shorter steps around the spike. The first ran at the busiest time, and failed payments before its spike.

| Build | Merchants | Spike: committed/s | Failed calls: p50, p99 ms |
|---|---|---|---|
| `6757dbb` | 650 | 14,165 | 602, 8,479 |
| With the generator's larger heap alone | 2,000 | 33,950 | 554, 5,653 |
| With the queue, and no stack traces for the generator's failures | 650 | 42,657 | 92, 1,275 |
| The same | 2,000 | 36,483 | 193, 3,740 |
| And the larger heap | 2,000 | 57,458 | 31, 594 |
| And suspended retries (rejected) | 650 | 70,593 and 49,069 | 27, 1,406 and 30, 191 |

The stack traces were not measured by themselves.

**The generator's heap.** With the queue alone, commits still stopped for a second at a time. The collector grew the 2 GB heap twice, and touching
the new pages made those pauses 747 and 1,595 ms. The launcher now starts with 4% of the memory, and no pause in that spike exceeded 95 ms.

**Retries.** In the run with a p99 of 594 ms, 22,509 of 955,449 failures were retries that were refused again, after 514 ms at the median. Calls that
were refused once had a p99 of 149 to 164 ms. [Suspending retries](../experiments/suspended-retries.patch) whenever refused starts exceeded the budget was wrong in mild
overload, where retries fill the gaps in a coordinator's queue: saturated servers fell to 89% busy, and `SlowServerTest` failed. Retries now stop only
while refused starts exceed half of the commits. That rule's gain by itself is within the noise of these runs.

## Old and new, alternately

"New" is `ef98ba5` without `9e5dcad`, and "old" is `6757dbb`. Every audit passed, and no payment that arrived from 5 s after the spike failed.

| Build | Merchants | Spike: committed/s | Failed calls: p99 ms | Failed in the next 5 s | p99 before, ms | p99 from 5 s after, ms | `ABORTED` attempts |
|---|---|---|---|---|---|---|---|
| Old | 2,000 | 25,487, 23,361, 26,327 | 6,844, 7,160, 5,497 | 29,317, 55,492, 39,906 | 311, 300, 329 | 319, 334, 318 | 1,558, 667, 960 |
| New | 2,000 | 101,389, 62,903, 58,102 | 392, 219, 1,703 | 3,077, 2,947, 4,495 | 240, 298, 310 | 321, 323, 300 | 0, 0, 2 |
| Old | 650 | 37,847, 22,814, 28,092 | 5,124, 7,066, 7,508 | 16,489, 41,792, 65,809 | 413, 513, 449 | 631, 655, 611 | 780, 1,773, 573 |
| New | 650 | 99,319, 69,044, 70,311 | 865, 492, 576 | 184, 1,344, 4,154 | 465, 432, 627 | 647, 556, 607 | 3, 0, 0 |

One spike of the new build to 300,000/s, with 2,000 merchants, committed 64,833/s. Its refusals had a p99 of 200 ms, and payments' p99 was 310 ms before
it and 337 ms from 5 s after it, with no failure then.

A program also submitted single-key writes all at once, from one thread to three servers, in alternating runs:

| Batch | Old: failed | New: failed |
|---|---|---|
| 5,000 to 50,000 | 0 | 0 |
| 200,000, four times | 19,013, 113,439, 18,087, 110,336 | 0 |

## Still open

- Refusals miss 250 ms at p99 in five of the six runs. In a run with 650 merchants that recorded the causes, calls that were refused once had a p99 of
  79 to 218 ms. The tail was the 0.9% that had been retried, and the 0.3% that a shard refused.
- The p99 of 1,703 ms was not explained. It fits a coordinator's 1.5 s limit: its backlog limit looks at the oldest entry, so it admits 250 ms of
  arrivals, which can be several times that much work.
- With 650 merchants, settlements still time out on their locks 20 s after the spike, and the p99 can stay up to 1.4 times its earlier value.
- If only the client is saturated, its first refusals come after 2 s.
- The simulator submits calls on the client's loop, so it does not exercise the queue. `CallQueueTest` does, with a virtual clock.
