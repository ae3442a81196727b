# 4,000 idle shards stormed because of placement, not heartbeats

**Problem.** Three one-loop servers with 4,000 idle shards changed leaders without end. The guess was that heartbeats saturated the loops.

## Each change's own effect

Single runs of `probekv cluster start --loops 1 --shards 4000` on four busy CPUs. 4,001 elections are needed.

| Build | Result | Largest parts of the profile |
|---|---|---|
| Before | 38,691 elections in about a minute; one server led everything | Shard ticks 37%, `PlacementClient.setLoopReport` 23%, replica ticks 11%, **Raft messages 4%** |
| Quiescent groups, a set in `setLoopReport`, and shards that become idle 10 s after any event | 38,695 elections. No group was ever quiet for long enough. | Shard ticks 46%, replica ticks 17% |
| Only a request keeps a shard active for 10 s | 44,024 elections in 40 s, all groups moving every 2 s | `LoadModel.leadsDominantShard` 22% |
| That method visits only dominant shards | **4,002 elections,** of which one was a transfer for balance. 20 Raft messages a second per server. | The scan for placement's report 15%, compilers 33% |

**The storm was one quadratic step of the planner.** A saturated loop made it search all shards for each shard, and that turn outlasted the election timeout. So the placement leader lost all its
leaderships, and its successor, saturated by the elections, did the same. The ticks only supplied the first saturation. Whether the two quadratic fixes alone would end the storm was not measured.

After `kill -9` of one server in that state, 1,333 of its 1,334 groups had a new leader within about a second. No further election followed, except placement's transfers.
One survivor won all of those. The balancer returns one leadership every 2 s.

## Design

| Part | Rule | Replaces |
|---|---|---|
| `TickSchedule` | Idle groups share a fixed number of ticks: 32 shards every 25 ms, and 256 replicas every 100 ms. | A visit to every shard and replica in every tick |
| `PeerLoops` | One heartbeat between two loops counts as contact for all their quiescent groups. 200 ms of silence gives those their ticks back, dated from the last heartbeat. | Two appends and two replies for each group every 100 ms |
| The log | Space is reclaimed at most every 10 ms. | Three visits to every group after every sync |

Quiescence only postpones elections, and reads still confirm the leadership, so no safety rule depends on it. For liveness, a voter without a leader sends to all members, and any such message wakes them.

| Rejected, without a run | Why |
|---|---|
| No ticks at all for an idle shard | Each of 16 components would have to prove that it has no timer. With rotation, a forgotten one is late instead of lost. |
| A digest of the quiescent groups in each heartbeat | Every transition races with it, and servers with different loop counts have different sets. |
| Ending quiescence at the first silence | After a pause of 300 ms, both followers would be awake with a leader that sends nothing, and would elect another. They therefore keep counting the loop's heartbeats. |
| Quiescence only while all followers answer | The cost would return exactly when a server is down. |
| Quiescence on every loop | Lira's servers have 12 replicas, whose heartbeats are 0.06 packets a payment. It starts at 64 replicas. |

**Cost at 1,000 servers.** A loop sends ten messages a second to each loop with which it shares a quiescent group, which is never more than its groups sent before.

**Still proportional to the shards:** the scan for placement's report and the gauges, each once a second, and the placement leader's plan. Before the scan's interval was lengthened, the loops were
22 to 37% busy on that machine, with the compilers still running. A feed consumer's reads keep every shard active.

**Tests.** `QuiescenceTest`, `IdleShardsTest`, and `bin/simulate raft --seed 500000`, which injects its faults into quiescent groups.

## A test that depends on the order of ticks

The first version visited active groups in insertion order, and `SheddingTest`'s slowdown of 10 then got a fourth transfer. That case [holds in 20 of 24 seeds](slow-machines.md#a-fourth-transfer), and held in 9 of 12 with the new order,
so the order had changed only the test's draw. Loops without idle groups then kept their earlier order, which fixed nothing in the detector. That special case is deleted again.
