# Admission by queueing delay

## Problem

Without admission, three runs on saturated CPUs collapsed. At 30,000/s offered, 10,000/s committed
with p50 7.6 s, very long turns and many `OUTCOME_UNKNOWN`. Six servers on 8 CPUs had p50 in seconds
at 3,000/s, and after all were killed and restarted they committed nothing for over 28 s.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Limit open transactions | Lock waiters would use up the limit, and no value suits both 6 and 400 coordinators. |
| Refuse at the busy shard | The transaction already holds locks, and a refused prepare must be logged. |
| Delay starts at the coordinator, at a rate that falls with the square of the loops' delay | A waiting transaction holds nothing. The delay grows only with the square root of the number of coordinators. |

## Tuning

Single runs of 14 to 16 s at 150,000 to 160,000/s on a busy machine whose peak is about 70,000/s.
Each row includes those above it.

| Version | Goodput | Recovery |
|---|---|---|
| Any burst may queue for 1 s | 37,000/s at p50 2.2 s | over 10 s |
| The queue is limited to 2,048 entries and 150 ms; old paced lock queues refuse first locks | 55,000/s | 8 s |
| The generator's heap stays at its size; only a silent shard permits a long queue | 88,000/s at p50 37 ms | 1 s |

The rate formula needed no change. The long queue was the fault: it lengthened server pauses to
237 ms and kept the client collecting while its transactions held locks. Refusing on arrival, and
sending no rollback after `OVERLOADED`, were not measured alone.

The last row did not repeat on the busy machine: a later run kept 58,000/s and took 9 s to
recover. Another kept 50,000/s and did not recover, but a simulation was running on its CPUs. Of nine
runs on an idle machine, with 16 CPUs for the generator, eight kept over 110,000/s and one 80,640/s.

## Wrong limits

- With 150 ms, one fsync of 207 ms failed 13,000 payments. The limit is now 250 ms.
- One transaction that waited 1 s switched to quick refusals, which discarded a failover's whole
  backlog: 35,000 payments. Now only that transaction is refused, after 1.5 s.
- Refusing first locks behind a 1 s old waiter failed 795 payments in `thrash`; 2 s fails none. It also
  failed `ResolutionTimeTest`, because on 50 ms links a short queue is old without overload. The table
  must now have more than 128 waiting owners as well.

## The collapses, repeated

| Case | Result |
|---|---|
| Six servers and the generator on 8 CPUs, 50,000/s offered | 13,700/s at p50 130 ms; p99 under 50 ms 2 s afterwards |
| The same at 3,000/s, all killed and restarted | Commits resume 9 s after the start command, at the full rate after 12 s |
| The demo on 2 CPUs | No payment fails; p50 33 and 115 ms in two runs |

`AdmissionTest` models one busy loop with up to 100 coordinators.

## Network queues and many servers

A loop's turn duration misses packets that queue in the kernel. The signal now includes the excess of Raft's round
trips over their recent minimum, taking the least over all peers and 75 ms.

| Tolerated excess | Zone cut on 48 servers at 18,000/s |
|---|---|
| 5 ms | 23,368 payments refused, mostly by a server that had restarted 19 s earlier |
| 15 ms (chosen) | 566 refused, in a run without a restart. At 54,000/s offered, 52,660/s committed. |

The runs differ in more than the tolerance. [Fleet runs](../measurements/fleet-runs.md) explains why reports are weighted by share.
