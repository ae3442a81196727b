# 400 and 1,000 servers in the simulator

The question was what limits a large cluster, before renting one. Everything here is simulated, with
seed 1 and one run each: production nodes with two loops, two shards per server, 1 ms between any two
servers, the fleet's accounts, and infinitely fast CPUs. Messages are those between servers; a
server's rate counts both directions. They are messages, not packets.

```sh
export PROBEKV_JAVA_OPTS=-Xmx20g
bin/simulate fleet --servers 400 --balance-seconds 40 --kill-zone
bin/simulate fleet --servers 1000 --balance-seconds 20
bin/simulate fleet --servers 400 --grow-seconds 360 --balance-seconds 0 --rate 15000
```

No payment failed in these runs, and every audit passed.

| Idle | 400 | 1,000 |
|---|---|---|
| Median server, messages/s | 161 | 160 |
| Median server, peers | 4 | 4 |
| Busiest server (the placement leader), messages/s | 558 | 575 |

The next table gives one second of load before balancing, then one after it.

| 150,000 payments/s | 400 | 1,000 |
|---|---|---|
| Messages per payment | 19.6 → 16.9 | 23.0 → 18.9 |
| of which Raft | 10.9 → 10.5 | 12.9 → 12.1 |
| of which locks and commit | 6.3 → 6.3 | 6.3 → 6.4 |
| of which outcome collection | 2.4 → 0.1 | 3.8 → 0.3 |
| Median server, messages/s | 11,931 → 11,264 | 5,017 → 4,608 |
| 99th percentile | 39,953 → 29,651 | 24,672 → 17,844 |
| Busiest server | 78,818 → 66,550 | 75,872 → 67,468 |
| Busiest server without Raft | 50,427 → 45,047 | 52,084 → 44,894 |
| Replica moves in between | 233 | 496 |

## Findings

- **Placement cannot fix the top merchant.** The busiest server keeps 45,000 messages a second with
  nearly every peer, at either size: a prepare, a vote and a decision per credit. The preliminary
  studies put one core at 10,000 to 20,000 messages a second. This needs relays or striping.
- **Outcome collection asks shard pairs, in bursts.** The samples above catch it unevenly, so most of
  their difference in messages per payment is not due to balancing. Averaged over the balancing time, at
  15,000 payments a second, each server sent 87 such messages a second at 400 servers and 60 at 1,000.
- **The outlier rule halved the moves** at 400 servers, from 466 to 233. The busiest server was the
  same: 66,208 messages a second without the rule, 66,550 with it.
- **Loss of the placement leader's zone**, at 400 servers and 15,000 payments a second: p99 was 733,
  1,906 and 1,950 ms in the first three seconds and 11 ms in the fourth. No replica moved in the eight
  seconds observed.
- **Growth from 3 to 400 idle, empty servers** reached 800 shards in 272 s and settled by 332 s after
  730 moves. The median server has 6 replicas and the fullest 12, since shard widths differ.

## Machines of finite speed

The runs above showed none of the collapses of the [real fleet](fleet-runs.md). `bin/simulate timeline` therefore gives
each server and client a `Machine`, and runs the production client, relays and admission signals on it. Each machine has
its own clock. All advance in parallel in steps of 1 ms, the shortest delay, so a seed still determines the run. One
second at 150,000 payments/s costs about 60 CPU seconds and 0.4 GiB.

| Cost | Value |
|---|---|
| Loop | 30 µs a turn, 18 µs an input, 30 µs a socket write, 0.05 µs a replicated byte |
| Packet, sent or received | 42 µs in one first-in, first-out queue |
| Delay | 1 ms, plus an exponential 0.7 ms |
| Pauses | 2.5 ms every 40 ms for the machine, and 10 ms every 2 s for the loop, on average |
| Slowdown of a server | 1 to 1.7; half are below 1.05 |

The values were estimated from the echo program and the loop utilization of the real machines, and not adjusted
afterwards. The first run, on 48 servers with the code of `bb01b32`, against the real one of `89cba71`:

| Offered/s | Committed/s, real and simulated | p50, ms | p99, ms |
|---|---|---|---|
| 9,000 | 9,044 and 8,958 | 20 and 20 | 48 and 49 |
| 18,000 | 18,011 and 17,906 | 23 and 22 | 63 and 56 |
| 36,000 | 35,538 and 35,849 | 61 and 31 | 172 and 92 |
| 72,000 | 68,949 and 69,919 | 103 and 64 | 898 and 766 |
| 150,000 on 400 servers | 150,063 and 149,321 | 38 and 27 | 175 and 94 |

So the model is optimistic under load. For a hot counter it is pessimistic: a dedicated leader commits 15,000 to 25,000
adds a second, and a real one committed 54,000 from 48 coordinators.

It lacks stored data (so moves are quick), JIT compilation, the cost of scans inside a turn, and the transport's redials and
detours through a third server. Acknowledgements, the packet gap and pings were [added later](#reproducing-the-collapse).

### Which cost limits latency

One run each on `2808d46`, measured for 3 or 4 s, with constants of `Machine` changed.

| Change | Offered/s | p50, ms | p99, ms |
|---|---|---|---|
| No machine pauses | 150,000 | 23 | 55 |
| And 8 µs an input or packet, 10 µs a write, 0.1 ms of jitter | 150,000 | 12 | 34 |
| The same | 300,000 | 16 | 45 |

The last two rows guess at servers without tunnels. No real run supports those constants.

[Counter windows](../decisions/counter-windows.md) and [joint membership](../decisions/joint-membership.md) describe the defects that the model found.

## The figures published with eea03ff

Commit `370a560`, seeds 11 and 12. The first 36 s let the cluster balance. A run takes up to ten minutes on five cores.

```sh
export PROBEKV_JAVA_OPTS="-Xmx32g -Xmn4g"
bin/simulate timeline --seed 11 --rate 70000:36,150000:4,150000:10 --fault 40=POWER_LOSS
bin/simulate timeline --seed 11 --rate 70000:36,150000:4,150000:17 --fault 40=CUT_HOT_ZONE,52=HEAL
bin/simulate timeline --seed 11 --rate 70000:36,300000:10,150000:5
bin/simulate timeline --seed 11 --rate 150000:34 --fault 2=POWER_LOSS,4=POWER_LOSS,12=RESTART
bin/simulate timeline --servers 1000 --rate 70000:12,150000:10 --fault 14=CUT_ZONE
```

| Event, at 150,000/s | Committed/s | p99 | Failed | Slowest cycle, s |
|---|---|---|---|---|
| None, for 4 s | 149,337, 149,177 | 67, 208 ms; **SLO missed** | 0, 0 | 0.1, 0.2 |
| The top merchant's leader loses power | 144,083, 140,358 in the first second, then all | Up to 1.0 s; under 100 ms after 2, 4 s | 0, 0 | 0.2, 0.1 |
| Its zone is cut off for 12 s | 96,851, 93,317 in the first second, then all | Up to 1.8 s; under 120 ms after 9, 5 s, also through the heal | 0, 0 | 0.7, 1.0 |
| 300,000/s offered for 10 s | 286,780, 281,232 | 1.1, 1.2 s; 74, 639 ms in the fifth second afterwards | 3.7%, 5.7% | 0.3, 0.3 |
| Two of its shard's servers are down for 8 s (seed 11) | About 130,000 until 7 s after their return | Under 100 ms 14 s after their return | 224,313 | **2.2** |
| 1,000 servers: a zone is cut off (seed 1) | 89,271 in the first second, then all | Up to 1.4 s; under 100 ms after 4 s | 0 | 0.7 |

Every audit passed. At 150,000/s the top merchant's loop is over 90% busy, and a group transfer's median is 55 ms.

## Reproducing the collapse

The real fleet had a second stable state with a p99 of seconds, which the simulator had never shown. Two things were
added: TCP's costs (`AckModel`, `MachineSocket` and the production `LinkMonitor`), and options for slow links and fewer
merchants. Lock chains need slow hops and frequent settlements of one merchant, and the old command fixed 10,000 merchants
at any rate. Whether TCP's costs are needed for the collapse was not isolated.

The servers' code is that of `c272b4d`. One run each, with seed 1 and twice the reference CPU costs. The spike has five
times the rate and lasts 5 s; the last column covers the payments that started 5 to 15 s after it.

| Servers | Links | Merchants | Rate | p99 before, ms | p99 after, ms (failed) |
|---|---|---|---|---|---|
| 6 | 50 ms between zones | 200 | 2,500/s | 326 | 11,796 (248) |
| 9 | 50 ms between zones | 400 | 4,000/s | 346 | 3,277 (0) |
| 12 | 3 ms, with 12 ms of jitter | 200 | 4,000/s | 208 | 9,961 (488) |

Without a spike, six servers with 150 merchants at 1,500/s kept a p99 of 356 to 383 ms for 40 s. In `bin/simulate recovery`
seven of the first eight seeds failed: both spikes collapsed, to 11 and 16 s, and five other seeds had `ABORTED` attempts. The
six seeds without a spike had 0.88 to 1.14 times their earlier p99. A first form with windows of 10 s instead of 15 was
noisier, at 0.80 to 1.41.

With commits that are withdrawn and repeated, and the new stripes (`904be52`), seeds 0 to 23 pass except for seed 22. Its p99
is 328 ms before a zone cut and 442 ms after it. The zone's eight leaderships return one at a time throughout the measured
15 s, which is the probable cause; it was not isolated.

In `bin/simulate counters`, 5 of the first 16 mixes were 8 to 1,500 times slower with stripes. Both runs of a mix get the same
operations at the same times and the same machine pauses, so that the ratio is 1 unless a counter is tracked or striped.

Two cases of `SlowServerTest` depend on their seed, with and without TCP's costs. The evacuation of a server with slow loops
is in [the planner's journal](../decisions/placement-planner.md). Three machines that are seven times slower change a term in 2 of 20
seeds, probably because their pauses can exceed an election timeout; that case was left as it is.

### 400 servers from idle

`bin/simulate timeline --clients 60 --rate 0:2,0-150000:5,150000:5,150000:5` on the servers of `c272b4d`, once, with no
constant adjusted. It took three minutes on 16 cores, and was stopped before its audit. The real run had a ramp of 15 s and
lasted 220 s.

| At 150,000/s | Committed/s | p50, ms | p99, s | Failed | Packets per payment |
|---|---|---|---|---|---|
| Real | 135,000 to 146,000 | About 200 | 5 to 30 | 3 to 10% | 19 to 21 |
| Simulated, 5 to 10 s after the ramp | 140,601 | 193 | 6.8 | 6.3% | 22 |

The busiest server's packet queue saturated from about 70,000/s on, and elections followed. Of the 22 packets, 4.3 were pings
and 1.7 the detector's.

### A zone cut on 400 servers with `a36329f`

One run of the command in docs/performance.md. No payment failed and the audit of 5,670,254 passed. The 17 s from the cut had
55,464 `UNAVAILABLE`, 13,044 `OVERLOADED`, 1,518 `ABORTED` and 841 `OUTCOME_UNKNOWN` attempts, all retried. I first misread the
first figure as the real fleet's 2.6% of failures; the column counts attempts. By second, p99 was 774, 1,245, 836, 1,909, 1,286, 319,
142 and 94 ms. Group transfers were slowest, at 3.1 s. The simulator therefore does not explain the failures of run 23.
