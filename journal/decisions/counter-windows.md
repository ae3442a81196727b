# Collapse at a hot counter

All figures are from `bin/simulate timeline` on [400 simulated servers](../measurements/fleet-simulation.md#machines-of-finite-speed),
one run each, with seed 1 and no time for balancing unless stated. No fix here has run on real machines at this size.

## Problem

The real fleet collapsed at 300,000 payments/s, three seconds after the load rose, and the cause was unknown. The
simulation collapses after two. It also collapsed at 150,000/s after a power loss and after a zone cut, which the real
fleet had never been through at that rate.

The top merchant's leader gets 15,000 adds a second from 400 coordinators, and nothing limited them. Once it fell behind,
each turn collected more input than the last; its counter reached 45,000 holders. After 1 s coordinators gave up, clients
retried, and every abandoned commit caused queries from its other participants. Admission did not help: it learns of a
delay from votes, which had stopped arriving.

## Options

| Option | Assessment |
|---|---|
| Stricter admission | Not built. It delays the 90% of payments that do not use the counter. |
| Refuse at the shard | Not built. A refusal must be logged, and costs the same messages. |
| A window for each shard | Not built. One locked key would stop its whole shard. |
| Stripe the counter | Not built; see [fan-in](fan-in.md). It raises the capacity, but does not bound the backlog. |
| A window for each counter: 3, plus the recent votes | Failed. Votes arrive in batches, so it grew in every round, to 8,000 holders. All three scenarios still collapsed, some seconds later. |
| A window that grows only on quick votes | Kept. |

| Committed/s, from the fifth second after the event | Before | Windows alone |
|---|---|---|
| 300,000/s offered | 217,000, falling to 184,000 in the eighth second | 277,000 to 283,000 |
| The top merchant's leader loses power | 120,000 to 128,000, p99 up to 8 s | 145,000 to 149,000, p99 1.3 s |

The successor still led five to seven shards, and refused 1,000 to 13,000 payments a second. With
[shedding](placement.md) and 36 s of balancing beforehand, it refused none.

| Minimum size, and least target latency | p99 at 150,000/s | Committed of 300,000/s |
|---|---|---|
| 3, 40 ms | 81 ms | 279,460 |
| 3, 100 ms | 77 ms | 279,486 |
| 6, 40 ms | 72 ms | 279,303 |

The differences may be noise. The size is 5 on 400 servers, since a coordinator there has 1.5 adds in flight on average.

With an input cost of 8 µs instead of 18, the old code survived the power loss, so that collapse depends on the model.
At 300,000/s it first committed more than the new code, 298,000 against 290,000. After 7 s it had 33,000 unknown outcomes
a second, and rising, against none.

## Further amplifiers

| Scenario | Cause | Change | Its own effect |
|---|---|---|---|
| The hot leader is three times slower | All coordinators search for a leader that is only slow | Its reported delay lengthens their timeout | No election and no unknown outcome in 6 s, against one election and over 300 |
| Its shards lose their quorum for 8 s | Waiters behind in-doubt locks hold other wallets | Those that block others are aborted | 392 to 876 group transfers/s (one run with the next row) |
| The same | Direct queue-order edges between compatible adds | Only conflicting waiters get one | Peak traffic fell from 4.5 to 2.6 million messages/s |
| The same, after the return | Commits abandoned after 1 s free their slots and become in doubt | A coordinator that is not cut off keeps waiting, and searches back off with the cluster's size | 42,375 to 1,109 unknown outcomes, but no quicker recovery |
| The same | A checkout holds one merchant while it queues behind the settlement of another | Such adds leave a long queue | Peak traffic fell from 5.4 to 2.4 million messages/s |

- Waiting the whole 10 s also disabled the second row, because the commits were no longer in doubt. The wait now ends
  after 2 s of complete silence.
- The last row first applied to any long queue, and failed `HotCounterTest`: it aborted payments during a short stall.
  It now needs a head that has waited 2.5 s. Its figure is from before that limit.
- Wrong guess: the returning servers' warm-up delays shedding. Ignoring it changed no figure in two runs, and was reverted.

## Defects of the windows

The [independent check](../measurements/promise-check.md) found two.

- Two commits that each needed the other's lock waited 9.5 s for a window before their prepares closed the cycle. A lock
  holder now waits at most 1.25 s. Sending its prepares instead would have given up the bound during long stalls.
- Prepares that were queued for another key of the counter's shard kept its window full. They now return their slots.

Both fixes were incomplete at first. The limit restarted at each window, so two windows took 2.4 s; it now covers all.
And one window of commits left per owner check, so an add behind 500 timed out; the window now doubles at each.

The fault simulation has too few clients to fill a window. With the size forced to 1, 9,000 seeds and 600 oracle seeds
passed on `2808d46`.

## Cost on three servers

`bin/bench-suite load failure` on an idle machine, alternating `9a01577` and `8ace1b9`, which lacks only the
fixes of the previous section. It includes the changes to placement and the detector.

| | Before | After |
|---|---|---|
| CPU per payment at 100,000/s, µs | 91, 81, 82 | 88, 82, 83 |
| Committed of 180,000/s | 102,937, 116,234, 123,527 | 110,652, 105,994, 114,666 |
| Seconds outside the SLO after a restart | 3, 4, 4 | 5, 8, 5 |
| Failed then | 0, 0, 0 | 0, 6,127, 0 |

The median throughput is 5% lower, within the earlier range. The extra seconds come 12 to 16 s after the restart, when
leaderships return. Shedding several at once to a server that is still compiling is the suspected cause; it was not isolated.
