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
