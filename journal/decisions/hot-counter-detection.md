# Detector cost on a hot counter

## Problem

On 400 servers the top merchant's shard fell behind, and then sent up to 36,000 detector messages a second. A
settlement had queued thousands of adds behind hundreds of add holders, which all looked stalled.

| Cause | Change |
|---|---|
| A prepare that waited 200 ms for replication counted as a lock wait. Its coordinator reported it waiting, and repeated a status that no shard acknowledged. | A prepare is a wait only once its shard reports it queued. |
| Each probe of a queued add went to every holder, and each waiting holder got an edge from every blocking waiter. | With more than 8 add holders, soft edges are sampled: 256 in each period. |
| Every holder got notices and queries. | 32 are queried in each period, unless a conflicting waiter may hold other locks. |
| Each lock timeout scanned all waits, and each tick scanned a queue of writers for compatible requests. | Waits are sorted by deadline, and the queue counts its writers. |

A shard cannot know that a holder is prepared everywhere without another message for each holder, so that rule
was not built.

## Result

`DetectorMeasurements hot-counter` runs one lock table and its detector with scripted coordinators: 500 holders,
a settlement, and 10,000 adds over 2 s. Times are three warm runs on shared CPUs. The second and third changes
were measured only together, and this set-up exercises neither the first nor the timeouts.

| Holders that wait, and adds that block another | Messages/s before | After | CPU for each add before, µs | After |
|---|---|---|---|---|
| None | 250 | 110 | 0.86, 0.91, 0.81 | 0.53, 0.91, 0.67 |
| 10% | 45,904 | 1,168 | 8.0, 9.3, 8.8 | 0.84, 0.82, 0.86 |

## Wrong guess

A linear search for the holder of each reply was kept, as harmless with 500 holders. On 400 servers a new leader
restored tens of thousands of prepares, and that search took 89% of its loop.

## Sampling missed cycles

`DetectorMeasurements counter-cycles` builds one cycle through a counter with many other stalled holders. The gap
was wider than documented: a soft cycle needed its holder in a sample of 32, so 1,000 holders were enough. The
shape that `payments` can form is the last, two checkouts that each pay the same two merchants.

The table has the worst of 10 seeds on 1 ms links, in ms. A run stops at 5,000. Before is `7e67c70`.

| Cycle | Other holders wait for | 1,000 before | After | 30,000 (votes) or 9,000 (lock) before | After |
|---|---|---|---|---|---|
| Hard, 2 members | Votes | 214 | 265 | over 5,000 | 434 |
| | A lock | 202 | 655 | 1,197 | 657 |
| Hard, 80 members | Votes | 403 | 429 | over 5,000 | 473 |
| | A lock | 412 | 682 | 1,456 | 1,268 |
| Soft | Votes | over 5,000 | 182 | over 5,000 | 185 |
| | A lock | over 5,000 | 589 | over 5,000 | 607 |
| Two counters | Votes | over 5,000 | 754 | over 5,000 | 772 |
| | A lock | over 5,000 | 788 | over 5,000 | 3,445 |

Hard cycles among 1,000 holders became slower, because a period now queries 256 holders instead of 2,048.

### Options

Only the last was built.

| Option | Assessment |
|---|---|
| Larger samples | Linear in all holders in every period, which is the storm above. |
| Query each holder once, and let its coordinator report later waits | 60,000 messages within a second for a new leader with 30,000 restored prepares, and new state at coordinators. |
| Grant every queued add that blocks others, without finding a cycle | No messages, but at the bypass limit it aborts transactions that are on no cycle. |
| Ask in the owner check, probe from the waiting holders, and close by lookup | No message for a holder that waits for no lock. Linear in the others. |

The statement above, that a shard needs a message for each holder, was wrong: `CheckOwners` already lists them all.
Peer protocol 2 is released, and an unknown message closes a connection. So the question is wait id 0 in that list,
the answer is a `WaiterStatus` for it, and a counter probe is a `HolderProbe` with a reserved priority. An earlier
build ignores the first two and forwards the third.

### Cost

`DetectorMeasurements hot-counter`, with 10,000 queued adds. Messages are those that the shard sends, and now also
the one answer of each waiting holder; replies to queries are not counted. CPU is the range of three warm runs on
shared CPUs, old build first, and includes the harness's scan of all owners. The changes were measured only together.

| Holders | Waiting for a lock | Blocking writers | Messages/s before | After | CPU for each add before, µs | After |
|---|---|---|---|---|---|---|
| 500 | 0 | 0 | 110 | 110 | 1.0 | 0.8-1.1 |
| 500 | 10% | 0 | 1,168 | 1,390 | 0.9-1.2 | 1.0 |
| 5,000 | 0 | 0 | 140 | 140 | 0.4 | 0.3-0.4 |
| 5,000 | 10% | 0 | 1,168 | 2,438 | 0.4-0.6 | 0.3-0.4 |
| 5,000 | All | 0 | 1,168 | 10,320 | 0.4-0.5 | 0.6-0.8 |
| 5,000 | 0 | 100 | 13,216 | 1,152 | 3.3-3.4 | 0.4 |
| 5,000 | 10% | 100 | 33,202 | 15,621 | 4.2-4.4 | 0.7-1.6 |
| 5,000 | All | 100 | 33,216 | 24,752 | 11.5-12.2 | 0.8-0.9 |
| 30,000 | 0 | 100 | 13,216 | 1,152 | 12.9-14.1 | 0.5 |
| 30,000 | All | 0 | 1,168 | 28,440 | 0.5 | 0.8-0.9 |
| 30,000 | All | 100 | 33,216 | 42,872 | 14.4-15.3 | 0.8 |

Messages rise where thousands of holders are in lock queues, since any of them may be on a cycle. In the last two
rows, about half or a third are the answers, which are sent once. The old code had two quadratic parts, now gone:
each probe of a writer visited every holder, and each reply made an edge from every writer. Each validation also
scanned the holders.

### Checks

The oracle's 48 clients rarely make a hot counter. So it also ran 1,000 seeds from 7200000 on a patched build, in which
one add holder makes a key hot and most writes are adds: 214,893 victims, no phantom, and no cycle over 1,260 ms.

The limit on adds in flight, which arrived meanwhile, silently cut the scenario to 1,020 holders, because all of them
stalled on one key. They now stall on many keys, and the scenario waits for the number of holds.

`bin/simulate timeline --rate 150000:9 --fault 4=CUT_ZONE --messages` ran once each on `2808d46` and `ab269c6`, which also
adds the wall clock guard. The three seconds from the cut had 5,781,558 and 5,772,026 messages. Both runs exhausted their
5 GiB heap in the next second.
