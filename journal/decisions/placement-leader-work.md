# A slow placement leader planned in every turn

In the [400-server run](../measurements/where-the-time-goes.md), the placement group's three servers made a few turns in 30 s. Reading suggested
repeated reports, each answered with deltas or the whole map, and the sort and index that each map change costs.

## Reproduction

[SlowPlacementLeader.java](../experiments/SlowPlacementLeader.java), with the arguments `400 40 25`, runs 400 simulated servers and 4,000 payments a second. Four servers a second
pause for 2 s. After 10 s, each turn of the three members lasts 40 times its real CPU time. It is not deterministic, and each column is **one run** on a busy machine.

| Per 5 s | Before | After |
|---|---|---|
| At full speed: the leader's CPU, and a follower's | 553 and 467 ms; 70 to 86 ms | 506 and 470 ms; 77 to 92 ms |
| At full speed: the longest turn | 39 and 34 ms | 45 and 31 ms |
| Slowed: the fewest turns of a member | 660, **5**, 273 | 449, 103, 479 |
| Slowed: map versions recorded | 8, 6, 9 | 4, 19, 17 |
| Slowed: reports | 2,783, 2,126, 2,731 | 2,493, 1,466, 1,819 |
| Slowed: whole maps, from any server | 1.8, 0, 0.1 MB | 9.8, 0, 2.2 MB |
| Slowed: the leader | 400, then 398, then 399 | The same |

"After" included [fewer-periodic-packets.patch](../experiments/fewer-periodic-packets.patch), which is not on main. It also measured a plan's whole turn, by a timer.
Main measures the plan alone, so that a leader which payments saturate still plans its own relief. The simulator's clock stands still within a turn, so this experiment cannot show that form.

**The first guess was wrong at this size.** Answers carried 0.1 to 0.3 MB a second. A map change costs each server about as much as its periodic scans of the map, so the sort and
the index stay. **Plans were the work:** about 14 ms each, with a flat profile (a third detection, a sixth repairs, a seventh transfers). One was due
400 ms after the previous one had *started*, which assumed the machine's speed. Once a turn lasts that long, every turn plans. The leader then loses its
leadership to the next member, which explains three saturated servers. The fleet's full heaps were not reproduced, and the simulator charges nothing for a packet.

## The rule: each kind of the leader's work has a rate that no backlog raises

| Work | Bound | Its own effect, in its test | At 1,000 servers |
|---|---|---|---|
| Plans | A pause of 20 times the measured plan, up to the liveness timeout | Plans of 100 ms: 119 a minute before, under 30 now. Of 1 s: 60 and under 10. | 5% of the loop, until a plan takes 750 ms |
| Repeated reports | One answer to each server in a turn | 100 answers before, 1 now | |
| Early and repeated reports | A server's spacing grows with the cluster. No effect up to 200 servers. | A lone server of 1,000: 7 in 5 s before, 4 now | 800 a second, instead of up to 4,000 |
| Map changes | 500,000 entries a second. The whole map replaces deltas of twice its length. | Before, one map for each stale report | A zone's loss is 1.3 million entries, so 2.7 s |

A report is answered even when the map's rate is exhausted, because an unanswered server repeats it to the other members.
The first rate was 200,000. At 1,000 servers, a zone's loss then needed 6.6 s to reach every map, while coordinators searched for leaders, so it was raised.

## Costs and what remains

- A slow leader detects slow servers and balances later. Above 200 servers, news of a leadership waits up to 1.25 ms per server.
- One plan is still one turn. At a slowdown of 40 it outlasts an election timeout, so the leadership still moves. Plans would have to span turns, or leave the loop.
- A server with three unanswered reports fetches the whole map from a random peer that is one version ahead. That is spread over all servers, and made the 9.8 MB above.
- **Clock readings are most of the leader's messages:** 2.7 a second for each server. A longer period would weaken the promised clock difference, so it needs a tree of relays.
- The patch omits a duplicate clock reading (a tenth of them all), and sends outcome collection's queries for one server in one tick. With it,
  `SheddingTest.tailLatencyRecoversTwoSeconds...` passed on one base commit and failed on the next (45.1 ms against a limit of 44.2). That was not explained, so it is not on main.
  Without the patch, but with the timer and with answers at the turn's end, `saturatedStraggler...` failed instead. The form on main adds no event to a healthy cluster.
