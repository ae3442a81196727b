# Wide requests made the detector saturate an idle cluster

**Found by** a model tester. 60 requests for 3,000 of 20,000 keys caused about 2 million shortcuts, 3 s without any reply,
dozens of lock timeouts, and unrelated payments of 7 s.

**Cause.** Every stalled lock and waiter cost a shortcut in each period, unless another lock had exactly the same members.

**Fix.** A shard reports a lock, and links a waiter, only if that adds a pair of waiter and holder. A reorder therefore applies
to all keys of its pair. A probe through a transaction with over 64 waiters is charged for them.

**Result.** The same burst on three server processes causes 10,000 to 18,000 shortcuts and no lock timeout. The longest time
without a reply is 0.4 s (1.2 s on cold JVMs), and payments take at most 0.1 s.

**Cost.** None measured. A shard still visits each waiter locally, once a period.

**Test.** `OverlappingRequestsTest`.

## Many pairs

A model tester then sent 500 requests of 300 keys. Few pairs repeat on a shard, so that still caused 2 million shortcuts, 145 to
297 lock timeouts, and payments of 4 to 6 s.

**Fix.** A loop counts the pairs of its dense transactions, over all its shards. While two of their cycles have different victims, or a period
starts 100 ms late, it refuses the youngest with `OVERLOADED` until 2,048 pairs remain. It reports all pairs that it keeps.

| Variant | Longest cycle in four simulated bursts, ms | The script on processes: duration, commits, lock timeouts, slowest payment |
|---|---|---|
| A shard reports only its 1,500 oldest pairs (first fix) | 7,450 | 15 s, 45, 3, 1.9 s; beside other load 18 s, 7, 343, 4.0 s |
| It also reports a transitive reduction, up to 8 pairs a wait | 1,525 | 14 s, 5, 48, 3.5 s |
| The same with 2 pairs, and cheaper inheritance | 2,125 | 14 s, 9, 23, 2.5 s |
| Refusal above 2,048 pairs a shard | 1,750 | 7 s, 93, 0, 1.4 s; with 64 shards 16 s, 0, 265, 5.4 s |
| Refusal above 4,096 pairs a loop | Not run | 7 s, 89, 0, 1.2 s; with 64 shards 7 s, 52, 0, 0.6 s |

Each cell is one run, on a busy machine. The wrong guess was that shortcuts saturated the loops. In a profile, most time went to each period's
local visits of 130,000 queued locks, which no choice of reports avoids. A limit of 4,096 exceeded the shortcuts that
`OverlappingRequestsTest` allows.

A third model tester paused a leader for 350 ms. That made one period late, so the youngest of 200 waiting reports were refused on an idle
cluster. Each late period now adds one to a count, and each other period subtracts one. The loop is saturated at three.

A transaction that had only intents on the loop was counted, but had no call to refuse. The shard now sends the refusal for its intents, and
the coordinator aborts it unless it has retracted them. Earlier coordinators ignore that message.

**Cost.** A saturated loop also refuses the excess of a dense backlog without any cycle.

**Tests.** `PairLimitTest`; checks/bugs/deadlock/many-pairs-storm.py and dense-waits-after-pause.py.

**Other saturation.** A victim needs a report from each shard of its cycle, a check there, and then its release. So a cycle through a loop
whose turns take 700 ms outlasts 2 s under any protocol without false aborts, unless every wait is aborted by a timeout below that.
Nothing was done for loops that are only slow.

Shorter turns do have a remedy, at a cost. Under wait-die, a shard refuses a lock holder that has waited 1 s for an older one. Every cycle has such an edge, and no message is needed.
It was rejected on paper. Applied always, it aborts chains without a cycle, and makes the lock timeout meaningless. Applied on saturated loops, it misses a cycle whose
edge to an older holder is on a healthy one, and aborts half of a ring of 10,000, which saturates a loop by itself and should have one victim.

## Cycles through a queue's order

With `--large`, the oracle now checks these too. In 2 of 120 seeds, both on 50 ms links, one lasted over 2 s, up to 4.2 s. In the
seed that was traced, the inherited ages of both members kept falling, so the waiter that had to go first did not stay ahead.
Discarding an age that returns to one of its donors was worse: 19 of 50 hard seeds had a cycle of 1.4 s, instead of 11.

Traces of both seeds showed three causes.

| Cause | Fix |
|---|---|
| A holder knew only the donors of its oldest chain, which omitted its direct waiter | It merges the nearest donors of all its holds. |
| Two waiters were each other's donors, and passed each other in every period | The nearer donor goes last, and a donor whose age falls moves its blockers ahead too. |
| An age outlived its origin, and reached -268 while real ages were above 100 | A chain restarts after 32 edges, which the ignorable `edgeCount` counts. |

Of the first 20 `--large` seeds with 50 ms links, shared locks and mostly parallel requests, 2 failed before and none after. The longest such cycle
fell from 2,400 to 1,600 ms, and the longest cycle of holders rose from 1,320 to 1,760 ms. The changes were not measured separately. `LockTableTest`
has their cases. An age still moves one edge a period, so a long enough chain stays out of order for over 2 s. None of its members is deadlocked.
One of the 120 seeds still fails, with seven members and 2,080 ms. `OpenLockBugsTest` scripts such a chain.

A shard that passes a fallen age on in its next tick, instead of its next period, did not help. In 21 `--large` seeds with 50 ms links, shared locks and parallel requests, the median of the
longest cycles stayed at 800 ms, the maximum rose from 2,000 to 2,560 ms, and there were 31% more victims. It was dropped.

Letting a shared request that blocks others pass a head that blocks nobody was rejected on paper. It spares the scripted chain its victim, but not one whose head also has a waiter.

No protocol can promise that such a chain ends without a victim. The holder may release the lock just after the chain's last edge has formed on another server. The lock's shard then cannot
tell which of its two waiters the other one waits for. Delaying the handover only moves that moment. The chain is no deadlock while the holder runs, and
from the handover on it is an ordinary cycle, which the same seeds break within 1,380 ms.

## Less work for each queued lock

The script had little margin on [a slow host](../measurements/ci-on-a-slow-host.md). In a profile of its first rounds, three visits of all queued locks took two fifths of the loops:

| Share | Visit | Now |
|---|---|---|
| 18% | `inheritAge` searched a lock's queue once for each of up to 32 donors. | It walks a short queue once. |
| 11% | The contention report built and sorted an entry for each of about 18,000 locks. | It selects the 16 longest queues by their counts. |
| 10% | A probe built an edge for each waiter, also after it had exceeded its width. | It stops there, and builds one edge for each holder. |

The script's slowest payment took 0.7 s in one run before, with the profiler attached, and 0.2 s in one run after. Neither ran on a host as slow as the one on which it failed.
