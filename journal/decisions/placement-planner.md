# One placement planner

## Problem

On 400 real servers, leaderships changed 15,000 times in ten minutes, and a third returned within a minute. Two planners
undid each other's transfers, and neither had a cluster-wide limit. They saw commits and the first loop's utilization, so
one delayed server of 21 raised p99 from 41 to 149 ms and kept its leaderships.

`LoadPlanner` and `SlowServerDetector` replace `BalancePlanner`, `SheddingPlanner`, `SlowdownEstimate`, `UtilizationMeter`
and the rules for dominant shards in [the first design](placement.md). All figures are simulated, with one seed, unless
they say otherwise.

## The signal

| Option | Assessment |
|---|---|
| Utilization | Blind to network and disk. Batching keeps it near 95% over a wide range of load. Kept only to scale a loop's load. |
| Probes that wait for a sync | They work when idle, but add about 2% of messages at the rate that 5% loss needs. Not built. |
| TCP's retransmission counts | Direct for loss, but a second signal, and not portable. Not built. |
| The time from an append to its durable acknowledgement (chosen) | No message, and one figure covers all four faults. |

A link's figure is a root mean square over 1 s, because loss delays few appends by much.

Wrong guesses, each found by a run or a test:

1. **A server's latency is the lower median of its links.** With two observers that is the minimum, and loss often spares
   one link for a second: it was found after 11 s on 18 servers. With a geometric mean, and suspicion that falls at half
   its rate of rise, it takes 4 to 5 s. The two were not measured separately. The cost: with unrelated 100 ms outliers in
   2% of all link measurements, 99 scripted servers had four false evacuations in ten minutes. Isolated pauses cause none.
2. **The reference is the median server.** One slow server of three is on four of six links. The reference rose from 6 to
   30 ms, and `SlowServerTest` found no slow server in 10 s under loss or a slow CPU. It is now the lower quartile of links.
3. **A zone's median allows for its distance.** Servers of the two near zones have one near and one far link, and all
   twelve were judged slow. Links are now compared within a pair of zones.
4. **Every server has an observer.** The leader of a very hot shard may follow nobody. It is judged by its own fastest link.
5. **A relative threshold ignores uniform overload.** At 98% median utilization on 48 servers, queues differed by a factor
   of four, and six servers were evacuated: 24,019 payments failed, against 15,437 with `eea03ff`. A server whose load
   explains its saturation now has an eightfold allowance. 24 overloaded servers then had no transfer, but that build also
   has striped counters.
6. **1.5 report intervals prove a lasting fault.** One of 400 healthy servers was evacuated in 16 s, probably after two
   unlucky windows. It is now two intervals.
   The placement leader itself was still judged slow from second 3 to 24, while all servers started and balanced.
7. **Healthy servers are alike, as in the simulation.** On 48 real two-core machines they differed by a factor of 2 to 4,
   through steal time and compilation. With no fault, three minutes had 28 verdicts and 269 transfers, and each evacuation
   loaded two neighbours until they were slow too. Most verdicts were at 2.6 to 4.3 times the reference. The limit now
   scales with the 90th percentile of servers and with a server's load, and a marginal excess must last longer. These were
   changed together, and checked here only on scripted reports and in the simulation. Loss on 18 servers is now found after 8 s.
8. **Any append is evidence.** With almost no load, random delays on all links moved a leadership. A link now needs eight.
9. **Only twice the limit should count in full.** A server whose loop is ten times slower is at about 1.6 times the limit.
   `SlowServerTest` requires its evacuation within 7 s and passed on seed 1, but 6 of 20 seeds took longer, up to 9.9 s, so any
   change of timing could fail it. With 1.5 times counting in full, the median is 5.2 s instead of 6.1, and 1 of 20 seeds
   takes longer than 7 s. The limit itself is unchanged. The effect on false verdicts was not measured on real machines.

## Hysteresis

One leadership is a tenth of a server's load. A single margin therefore either follows noise, or leaves a returning server
with half of its share. Balancing starts at a gain of 20%, and continues down to 5% while a server's leaderships keep
changing. Elections start it too, which spreads a lost zone's leaderships.

A loop's measured cost moves with the shard in the gain's formula. That replaces the list of servers that were too slow for
a dominant shard: a shard that makes its leader look costly gains nothing by moving.

| Weight of a hot shard | 400 servers |
|---|---|
| Its rate | 222 leadership changes by second 16 |
| The geometric mean of its rate and the threshold of a hot shard (chosen) | 194 by second 16, with one reversal in the first 308 transfers |

The gain is small. The second is also closer to the measured cost: on 48 servers a fee account's shard has about ten times
the median rate, but the busiest loop was 83% busy and the median one 48%.

## Results

```sh
bin/simulate timeline --servers 3 --fee-accounts 16 --rate 2500:12,2500:8,2500:10,2500:8,2500:22 --fault 20=DELAY,38=RECOVER
bin/simulate timeline --servers 48 --rate 18000:12,18000:8,18000:10,18000:8,18000:22 --fault 20=DELAY,38=RECOVER
bin/simulate timeline --servers 48 --rate 18000:12,18000:3,18000:5,18000:22 --fault 12=KILL,20=RECOVER
bin/simulate timeline --servers 48 --rate 18000:12,18000:3,18000:22,18000:48 --fault 12=CUT_ZONE,37=HEAL
bin/simulate timeline --servers 48 --rate 18000:30,18000:60
bin/simulate timeline --servers 24 --rate 9000:12,70000:12,9000:6
```

`eea03ff` ran with today's fault models. "First" is `74e3cc4`, without striped counters, guesses 5 and 6, or the hot shards'
discount, so it shows the planner's own gain. "Final" is `18740a8`, before guesses 7 and 8, with striped counters. Cells are p99 in ms before the fault,
and from 10 to 18 s after it. The goal is a ratio of 1.25.

| Fault | 3 servers, `eea03ff` | 3 servers, final | 48 servers, `eea03ff` | 48 servers, first |
|---|---|---|---|---|
| 40 ms of delay | 49, 237 | 49, 52 | 56, 143 | 53, 57 |
| 5% loss | 49, 610 | 49, **75** | 56, 193 | 53, 57 |
| 200 ms syncs | 49, 55 | 49, 56 | 56, 56 | 53, 59 |
| A quarter of the CPU | 49, 151 | 49, 46 | 56, 56 | 53, 54 |

- On 48 servers the target led three shards with `eea03ff`, and one, a hot one, with the new planner.
- `eea03ff` gave the server with a quarter of its CPU nothing back in 22 s. The new planner did after every fault.
- Before that server of three was evacuated, 1,894 payments failed, against 696 with `eea03ff`. The delayed one cost 110
  against 175.
- The miss under loss comes from two seconds of eight, with 142 and 76 ms. A lossy follower probably cannot cover the other
  follower's pauses; that was not isolated.

| 48 servers; no payment failed | `eea03ff` | New |
|---|---|---|
| Leadership changes in a steady minute | 0 | 0 (final) |
| Restart: p99 and slowest payment in the next 22 s, ms | 55, 274 | 55, 705 (first) |
| End of a pause, likewise | 57, 643 | 55, 651 (first) |
| Leaderships of a server, 25 s into a zone cut | 4 to 9 | 4 to 8, and 30 of 32 servers 5 to 7 (final) |
| The zone's return: p99 and slowest payment in the next 48 s, ms | 57, 258 | 49, 191 (final) |

The simulation does not reproduce the real churn, which had noisier machines and a loading phase. A steady minute on 400
servers was not run. In their first 26 s the two builds made 279 and 284 leadership changes.

```sh
bin/simulate timeline --seed 11 --targets 20,100,183,260,345 --fault 35=DELAY \
  --rate 70000:26,150000:3,150000:6,150000:10,150000:4
```

On 400 servers, `18740a8` named all five delayed servers after 4 to 5 s, and they led nothing after 7 s. No payment failed. p99 was
96 ms before, and 72 ms from 10 to 14 s. Counters were being striped meanwhile, which raised the first figure and lowered the
second. The run was stopped before its audit, and that of `eea03ff` before its fault.

After guesses 7 and 8, `5e1379c` has a p99 of 45 ms on three servers, and 53, 46, 41 and 44 ms under the four faults. Single
transfers and group transfers that began around the evacuation took up to 18 s; the cause was not isolated.

## The warm-up cluster stays

Gradual return was meant to replace it, so a returning server now gets its lightest leadership first. On three servers even
that one has several percent of all payments, which is enough to set p99.

Three real processes ran 9,000 payments/s, each pinned to two CPUs, and one was killed for 6 s. Other jobs shared those CPUs
(load average 40 to 70 on 32), so only the first pair of runs was usable; the second collapsed before the kill.

| | Worst p99 of a second while it starts, ms | At the transfers, ms | Leaderships at the end | Failed |
|---|---|---|---|---|
| With the warm-up | 434 | 99 | Four | 0 |
| Without | 142 | 712, for two seconds; it was judged slow and evacuated again | None | 0 |

One noisy pair proves little, but it agrees with [the earlier measurement](failure-at-peak.md#the-returning-server), 82
against 514 ms. Either way a restart has a second spike.
