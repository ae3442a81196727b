# Deadlock detector

## Problem

Break every real cycle within 2 s and never report a false one, with no central detector, while
transactions roll back at any time and messages are lost or reordered. Several published
priority-probe algorithms keep stored probes correct with clean-up messages, and were later shown to
miss and to invent deadlocks.

## Preliminary studies

These come from a discrete-event model without crashes, leader changes or prepares, not from this code.

| Protocol (300 seeds of 100 transactions) | Victims | Phantoms | Late victims |
|---|---|---|---|
| Abort when the probe returns | 9,267 | 895 | 452 |
| Validate every edge first (chosen) | 9,554 | 0 | 109 |
| Validate, and pin members during validation | 9,556 | 0 | 0 |

Pins saved no transactions, delay rollbacks and need a lease, so they were left out. At 50 ms a hop,
a ring of 64 lasted 6,550 ms with probes alone and 1,000 ms with shortcuts. A cycle that each of 500
queued transactions can form again cost 500 victims with FIFO handover, and 1 when the lock goes to
the victim's predecessor. With 500 waiters that each block another, the best rule sent 10,209
messages, about 20 a handover.

## Changes from the starting design

Each change follows from a counterexample. The replaced mechanisms were not built, so there is no
figure for any one change by itself.

| Starting design | Counterexample | Now |
|---|---|---|
| Waiters and coordinators store the newest probe of each initiator. | 5,000 blocking waiters put 5,000 probes on one holder. Any bound on that table can drop the only probe that closes a cycle. | A transaction keeps one number, the largest priority that has reached it. Its next wait starts a new probe with that priority. |
| A new holder gets the queue's probes only if it holds unusually long. | Every cycle through a hot key then blocks that key for the delay. | The grant carries one bit, and the new holder probes with the maximum priority. |
| Each blocked blocker repeats notices and probes every 250 ms. | The wait grows with the queue, so messages per handover grow with it. | Notices repeat until acknowledged. Only a stalled lock causes repeated probes, one per holder. |
| Every blocking waiter at a stalled lock sends shortcuts. | An idle holder with 5,000 such waiters causes 20,000 messages a second. | The shard first asks whether the holder waits. |
| Each waiter has a queue-order edge to every earlier conflicting waiter that waits elsewhere. | Quadratic in the queue length. | One edge to the nearest such waiter, for the first 32 of a queue. |
| An add that becomes exclusive gets a new wait id. | It is unnecessary if modes only rise. | An edge names the serials of its waiter and hold, which are never reused. |

Priority inheritance costs a whole lap after the closing request, where a stored probe might need
only the rest of one. The worst case, in which the youngest member closes the cycle, is the same.
Together the changes give 7 messages a handover with 500 and with 5,000 blocking waiters in the
simulator. Current figures are in docs/deadlock-detection.md.

## Failures

- A new test of messages per handover failed with `UNAVAILABLE`. The balancer had moved a shard's
  leader, which drops unprepared locks. The test was wrong to assume fixed leaders; it now disables
  balancing and keeps its seed and assertions.
- On CPU-starved processes with 50 ms links, rings of 200 took a median of 3.1 s and about 20,000
  detector messages each. Probes of up to 64 edges were repeated at every refresh. They now repeat at
  every fourth.
- Limiting probes to 16 edges gave a median of 1.3 s there, but was wrong: thrashing forms longer
  cycles, and 512 simulated clients on 400 wallets fell from 1,781 to 11 commits a second. The limit is
  64 again, and 12 for a probe older than 200 ms.
- In one such run a ring of 200 ended in `LOCK_TIMEOUT`, which fails the benchmark's audit. The cause
  was not established. Two suspects were changed: validation resent 400 checks every 125 ms, and long
  segments could expire between irregular refreshes. The same seed afterwards: 13 cycles,
  at most 1,640 ms, audit passed. That run was less starved (payment p50 365 ms, against 888 ms), as was
  the run with 16 edges, so neither shows that a change helped. This needs a run with a fixed CPU quota.
