# A backlog of prepares stalled a hot shard's three servers, long after its cause

**Found by** a run on 400 servers, which failed 9 to 13% of 150,000 payments a second without a fault, with turns of up to 43 s. A model tester then showed it on twelve servers and six CPUs:
after the disks of a hot shard's followers had stalled for 25 s, 70 to 94% of the payments still failed 15 s later, and one run never recovered.

**Cause.** Nothing bounded the sum of the prepares, since every limit was a sender's, and a leader's answers to probes looked like health. Each tick visited all prepares, and the poll for urgent work ran that tick again after every millisecond of a turn.
Recovery then repeated a query for each of them, up to every 50 ms. The placement group was not the cause; three fee accounts happened to share its servers.

**Fix, options and costs:** [a bounded backlog](../decisions/bounded-backlog.md).

**Tests.** `BoundedTurnTest` on real loops; `PrepareBacklogTest`, `PrepareCapTest` and `HotShardStallTest` in the simulator; `PrepareLimitTest` and `RetryPolicyTest`.

## The original scripts

The machine was shared and busy, and each run calibrates its own rate.

| limits/hot-shard-stall-outlasts-trigger | Payments/s | Failed 10 to 15 s after the stall | From 15 s on | Longest turn |
|---|---|---|---|---|
| Before | 780 | | 43.5% | 6.5 s |
| After, three runs | 1,516, 1,491, 1,527 | 8.3, 0.4, 0.2% | 0.3, 0.0, 0.1% | 1.0, 1.1, 0.7 s |
| Five runs before the last corrections | 1,195 to 1,914 | 0 to 4.1% | At most 0.1% | At most 1.0 s |

All eight held, and every audit passed. **The aim of no failure from 10 s on was missed:** clients retry the calls of the stall for 30 s, and that load has not quite passed by then. The cluster commits more than is offered meanwhile.

limits/cycles-outlast-two-seconds-after-stall held in both runs. The latest victim on the hot shard's servers came after 0.40 and 0.70 s.

The healthy path is no slower. Three servers with one loop each on four CPUs, 800 closed-loop clients and `payments`, alternating:

| | Payments/s | Server CPU for each, µs |
|---|---|---|
| Before | 52,540, 51,614, 59,569 | 56.0, 55.9, 53.2 |
| After | 58,446, 55,741, 51,720 | 51.9, 54.3, 54.2 |

**Not repeated on 400 real servers.** Two further causes of that run are unchanged: a saturated counter gains stripes too slowly and its server sheds too little, and a slow follower lowers its leader's start rate.
