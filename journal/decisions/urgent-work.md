# The work of a contended lock passes the rest of a turn, but polling for it is expensive

## Problem

Group transfers failed at 140,000 payments a second, although the simulator commits 3,700 of them a second with hops of 0.5 ms. The inference was that each hop waits for a full loop's turn.
[A trace](../experiments/urgent-work-trace.patch) confirmed it. A *step* is the time from one lock's reply to the next in the client, with any wait for the lock. A *turn* is weighted by its length.

| 2,000 wallets, saturated, 3 loops a server | Turn, ms | Step, ms | Steps under 0.5 ms |
|---|---|---|---|
| Before | 1.8 to 2.0 | 3.8 to 4.1 | 1 to 2% |

So **a step takes two turns**: half of one in the socket, a whole one until its flush, and the client. On 200 wallets it took 5 to 9 ms, and they committed 830 to 1,300 group transfers a second.

## Rule

Work is *urgent* if a contended lock waits for it. It starts in four ways, and whatever it sends to a shard, a coordinator or a client is urgent too, so no handler needs to know.

| Source | Why |
|---|---|
| A request of an attempt that has a congested lock, or blocks another | Only the client knows that before the request is decoded. It marks the frame with an empty one, which every release ignores. |
| The reply that grants the first such lock | The client could not know yet. |
| A handover to a waiter | It was a task at the turn's end. |
| A vote that has waited for an earlier writer | See below. |

A socket's read now only queues its input. The loop runs urgent work first, and between two other items, and flushes its sockets at once. Raft and placement messages never inherit urgency, and `runOnLoop` keeps its order.
This **replaces** the handling of requests inside Netty's read. A batch user yields only in admission, since started work holds locks.

**At 1,000 servers** a group transfer sends about ten packets that would have shared others. At most 30% of a server's packet rate may end the gap, and the gap of the rest grows to make up for it.
That follows [twelve machines](../measurements/twelve-machines.md), where the gap was half of a hop, and has not run on separate machines.

## Measurements

Three servers had 12 vCPUs of an otherwise idle 32-vCPU AMD EPYC VM, and the generator six, with three client threads. `payments-locking` ran on the other 14. Switches changed every 4 s within one run, so
each cell is 3 s, and **inherits the backlog of the phase before it**. The runs were not audited. The vCPUs waited 59, 29 and 27 s for the host in the runs with three loops, and 3, 3 and 1 s in those with six.

### Polling every 0.1 ms costs a tenth of the throughput

Closed loop, 2,000 wallets, four alternations in each run:

| Loops a server | | Thousand payments/s | Step, ms |
|---|---|---|---|
| 3 | No urgent work | 166, 164, 158, 164 | 3.9, 3.9, 4.1, 3.8 |
| | Polls every 0.1 ms | 139, 142, 150, 139 | 0.8, 0.6, 0.7, 0.7 |
| 6 | No urgent work | 181, 183, 162, 190 | 4.1, 4.3, 4.2, 4.3 |
| | Polls every 0.1 ms | 170, 163, 160, 156 | 0.8, 0.7, 0.7, 0.8 |

The wrong guess was that a poll costs its `epoll_wait`, about 1 µs. Sent packets rose by only a sixth. The likely cost, which was not profiled, is that each poll reads every socket, so that a client's packets no longer share one read.
Longer turns then lower the start rate, which falls with their square.

### Without polls it only gains

155,000 payments a second were offered on 200 wallets, with 2,600 group transfers. Each cell has three loops, and then six.

| | Thousand payments/s | Group transfers/s | Step, ms | Worst second's p99, ms |
|---|---|---|---|---|
| No urgent work | 138, 146; 157, 153 | 856, 825; 1,298, 1,179 | 6.7, 9.3; 5.4, 6.8 | 182, 128; 487, 74 |
| Urgent work, without polls | 150; 154 | 1,977; 2,407 | 3.0; 2.2 | 111; 72 |
| With polls every 0.1 ms | 117, 130; 120, 143 | 1,411, 1,965; 1,389, 2,226 | 1.4, 1.0; 3.0, 1.1 | 876, 305; 1,139, 520 |
| That, but the client flushes after its other input | 122; 140 | 1,969; 1,831 | 1.3; 1.9 | 1,098; 1,491 |

Every row failed payments. **The kept interval is 1 ms:** a short turn has no poll, and a long one cannot hold up a lock for long. Connections of their own would make frequent polls cheap, but need a second `epoll` set and double the connections.

### Chains of dependents are a second limit

With early release, a writer votes only after the previous writer of each key is decided, which takes two hops. The longest chain grows by an estimated 400 links a second at 2,550 group transfers, so a link must take under 2.5 ms.
130,000 payments a second were offered, with about 8,000 group transfers:

| | Group transfers/s, three loops | Six loops |
|---|---|---|
| No urgent work (turns of 0.6 to 0.7 ms) | 2,970 | 3,168 |
| Urgent work, without polls (0.8 to 0.9 ms) | 3,772 | 3,707 |
| With polls every 0.1 ms (1.5 to 3.8 ms in this and the later rows) | 1,038, 2,093 | 1,037, 3,215 |
| And votes that waited for a writer are urgent (kept) | 2,850 | 3,463 |
| Or all votes of such transactions | 4,033 | 4,158 |
| Or a permit ends at the prepare | 2,331 | 1,866 |
| That, with the votes that waited | 4,748 | 5,036 |

The first figure of the third row is the overload's first phase. The last row is the best, but [the simulator](cycle-lifetime.md) ranked such permits lower on slow links, and it was not repeated without polls.

## Not built

The depth limit in three hops, retries that lock their known keys at once, and slices of the client's own turns. Applying an entry and the ticks are not interrupted: with polls, the time between two was still 0.35 ms.

## The kept combination has not been timed

Polls after 1 ms with urgent votes lie between the rows above, and have not run on the idle machine. Neither has the closed loop without polls, so **the cost to a saturated server is unknown**, and below a tenth only by inference.
`trace/sweep` in the patch runs both; it applies to `5b9e196d`, and is a later version of the script that gave the figures above.

## Other scenarios, against `d019e2ef`

`d019e2ef` and `d2ccd9a9` alternated on three busy, shared vCPUs and one for the generator, without the optimizing compiler, for 6 s after 3 s of warm-up. The second includes all other changes since. Every audit passed.
The spread is as large as most differences. [contention-scenarios.sh](../measurements/contention-scenarios.sh) is the same comparison for 32 idle CPUs, with the RESP mix of large and small transactions, and has not run.

| Scenario, payments/s | Figure | `d019e2ef` | `d2ccd9a9` |
|---|---|---|---|
| `payments`, 1,000 | p50, ms | 6.6, 12.7, 7.5 | 5.9, 7.6, 3.0 |
| | p99, ms | 23, 64, 30 | 27, 39, 10 |
| `thrash`, 1,000 | p99, ms | 455, 706 (390 failed), 212 | 230, 287, 244 |
| `hot-key`, 1,000 | Handovers | 427, 960, 552 | 790, 1,735, 828 |
| | Payments' p50, ms | 15.0, 6.5, 12.1 | 10.0, 4.2, 9.0 |
| | **Payments' p99, ms** | 65, 35, 43 | **86, 69, 122** |
| `upgrade-storm`, 500 | Its commits | 696, 2,877, 1,057 | 1,601, 2,332, 1,370 |
| | Payments' p99, ms | 106, 21, 55 | 82, 45, 45 |
| `cycles`, 1,000; two runs | A cycle's p50 and p99, ms | 22, 74; 8, 38 | 10, 73; 5, 26 |

The payments' p99 beside a hot key was worse in all three runs. The key's further handovers use more of the scarce CPU, but that was not isolated.
