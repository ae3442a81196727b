# Slow machines in a congested cluster

This extends [the placement planner](placement-planner.md). All figures are simulated. None is from real machines.

## Problem

On 400 real servers, five with 40 ms of delay were not reported in 15 s, [while a typical append took 24 ms](../measurements/fleet-runs.md#400-servers).

The first guess was that unequal machines had raised the limit. The simulation got processors that differ by 2x, and a
log-normal steal time of 3% at the median. On 48 such servers the old detector still found a delayed one in 4 s.

The cause was the limit's form. It was 2.5 times the healthy servers' latency, and a delay adds to that latency. With jitter
that makes a typical append take 25 ms, the delayed server took 62 to 67 ms: 0.91 to 1.02 times its limit, so it was never named.

```sh
bin/simulate timeline --servers 48 --max-slowdown 2 --steal-ms 1.2 --steal-sigma 0.8 --delay-ms 1 --jitter-ms 12 \
  --rate 0-18000:5,18000:10,18000:5,18000:10,18000:5 --fault 20=DELAY --targets 20
```

## The fastest append

| Option | Assessment |
|---|---|
| A lower factor | Healthy real servers reached 2.6 to 4.3 times the reference, and [were evacuated](placement-planner.md#the-signal). Not run again. |
| The same factor for the fastest append | By calculation 1.6 times the limit in this run, and never reached with 50 ms between zones. Not built. |
| The fastest append's delay, against the healthy servers' queueing time (chosen) | Pauses and jitter hardly lengthen it. It was 12 ms for a healthy server, and 52 ms for the delayed one. |

| The command above, one seed | Evacuated after | p99 before, ms | From 10 to 15 s, ms |
|---|---|---|---|
| Before | Never | 172 | 202 |
| After | 5 s | 143 | 136 |

The two builds differ in other commits too, hence the two baselines. About 0.2% of the payments fail with `OVERLOADED` in both,
before the fault as well.

A standing queue also lengthens the fastest append. The limit therefore rises with the server's utilization, and with the
cluster's queueing relative to its 30 s average. The second is checked only on scripted reports.

## The other changes

Each row compares a build with one that lacks all of these, in a scenario that needs only that change. Cells are p99 in ms
for three seeds, at 1,200 payments/s on 6 servers unless stated. The normal p99 is 30 to 43 ms.

| Change | Scenario | Without | With |
|---|---|---|---|
| Cache misses as a signal | Reads take 40 ms longer; 10 to 15 s later | 69, 68, 67 | 45, 36, 37 |
| Steal time as a signal | 35% steal; 10 to 15 s later | 33, 34, 43 | 33, 35, 43 |
| Write stalls as a signal | The store stops writing; 10 to 15 s later | 38, 38, 38 | 38, 37, 40 |
| A shard with two slow replicas replaces one | Two servers of one triple are delayed, of 24; 10 to 15 s later | 69, 68, 69 | 41, 35, 37 |
| A loop that alone is saturated keeps one leadership | A loop ten times slower; 2 to 6 s later | 86, 79, 79 | 39, 40, 44 |
| A dominant shard has its loop to itself | 18 servers, 5,000/s on one unstriped fee account | 45, 41, 41 | 41, 39, 40 |
| | 2 to 6 s after its leader loses power | 39, 43, 51 | 49, 41, 56 |

- **Steal time gained nothing here**, because the appends reveal 35% among equal machines. It stays for machines that differ
  enough to raise the appends' limit. Of 400 servers it named one, with 23% steal on average, after the load had ended.
- **Write stalls duplicated a rule of replication**: a replica whose checkpoint is 3 s behind gives up its leadership. Removing the
  signal also removed a wrapper around the store. A compaction that only slows the disk shows in appends and cache misses.
  That removal was wrong: without a verdict, `status` did not name the server, and balancing could choose it as a receiver. The signal
  is back, as the age that `Checkpointer` already tracks, so it needs no wrapper. The row above measured the first version.
- **The rule for dominant shards has no measurable gain** at this load. It is back because `SheddingTest` requires it.
- `EvacuationPlanner` holds every action that ignores the balancer's margins. It replaces that part of `LoadPlanner`.

## Many slow servers at once

One seed each, with the unequal machines above.

| Scenario | Verdicts |
|---|---|
| 48 servers, from idle to 18,000/s in 5 s | None, in three runs |
| 48 servers 1.5 times slower, 36,000/s for 12 s | None |
| 24 servers twice as slow, from 9,000/s to 18,000/s for 15 s | None |
| 48 servers, a zone is cut off for 12 s | None |
| 400 servers, from idle to 150,000/s in 8 s | **Five** |

## 400 servers

```sh
bin/simulate timeline --max-slowdown 2 --steal-ms 1.2 --steal-sigma 0.8 --clients 60 \
  --rate 0-150000:8,150000:6,150000:4,150000:10,150000:4 --fault 18=DELAY --targets 20,100,183,260,345
```

One run, of `b5e771e`. All five delayed servers were named by their fastest append after 5 to 6 s, and led nothing after 7 s.
p99 was about 150 ms under the fault, and 81 ms from 10 to 14 s. One payment failed, before the fault. The audit passed.

The run has no settled baseline. p99 was 69 ms during the ramp, and 532 ms in the 4 s before the fault, while the slowest machines
were saturated. So the goal of 1.25 times the earlier p99 is met only against the ramp, or trivially.

The five verdicts before the fault were machines 1.7 to 2 times slower than the reference, with appends of 41 to 163 ms against
a typical 6. The median machine's packet processor was 60% busy, so theirs were probably saturated. Four recovered within 13 s,
and began to get leaderships back. Utilization counts only the loop, so the balancer cannot see that limit, and they may relapse.

Two of the five shared a triple, which started 12 replica moves at the peak. A busy server must now stay slow without its
leaderships before a replica moves. Making every server wait for that raised the two delayed servers' p99 to 56, 58 and 38 ms.
This change was not run on 400 servers.

## SheddingTest

It is `eea03ff`'s again, with its seed and its limits of 2 s. A loop ten times slower had one leadership after 2 s in 12 of 12 seeds.

- With one leadership, that server's appends are at the limit of a slow one (0.7 to 1.2 times it, with the test's seed). The test first
  required the verdict within 14 s. That held in 3 of 12 seeds when it was written, and in 3, 6 and 5 on later builds, and a change
  elsewhere made its seed fail. It then accepted either verdict there, with exactly one transfer for each lost leadership. A second case, 13
  times slower, requires the verdict and four transfers, which held in 12 of 12 seeds.
- Accepting either verdict was weaker than `eea03ff`'s three transfers, so that assertion is back. It passed with its seed, but
  seeds 1 to 6 had three transfers in 3 cases at a slowdown of 10, and in all 6 at 9. [One cause is fixed](#a-fourth-transfer). Suppressing the verdict
  was not built, because it helps. In the last 2 s, p99 was 31 to 34 ms with it, and 38 to 53 ms without.
- The dominant shard's test disables stripes, which `eea03ff` did not have. With them no shard is dominant: the busiest loop is 17% busy
  instead of 34 to 37%, and the successor leads 7 shards after 2 s. In the next three seconds p99 is 39, 39 and 38 ms, against 39, 52 and 48
  without stripes (one seed). So the striped case bounds p99 instead of the leaderships.

## A fourth transfer

At a slowdown of 10, 9 of seeds 1 to 24 had more than three transfers, for three reasons.

| Cause | Seeds | Evidence |
|---|---|---|
| Stale evidence (fixed) | 4, 5, 8, 16, 23 | Up to 2.3 s of the 3 s of suspicion came from reports that still included the three leaderships that had left. |
| The server is at the limit | 3, 9, 21 | With one leadership its appends average 1.1 times the limit, and reach 1.3 to 1.6 times for 4 s or more. That is the documented condition. A slowdown of 13 gives 1.25 to 1.8. |
| Balancing | 14 | All three leaderships went to one server, by rates that were 4 s old. Balancing later moved one between two healthy servers. |

A replica move already waits for reports without the former leaderships. The verdict now uses the same time: the suspicion so far is
multiplied by the rate that the first such report gives, which is 1 from 1.5 times the limit.

| Option | Three transfers at a slowdown of 10 | A whole machine six times slower loses its last leadership |
|---|---|---|
| Before | 15 of 24 | Within 6 s in 10 of 10 seeds |
| [Halve the excess until that report](../experiments/slow-machines-allowance.patch) | 20 of 24 | Up to 2 s later in 2 of 4 seeds |
| Rescale the suspicion at that report (chosen) | 20 of 24, and 5 of the first 6 | Up to 2 s later in 1 of 10, with a p99 of 202 ms instead of 38 |
| The second option, and 8 ms of jitter in the replication tick | 14 of 16 | Not run |

The jitter tested a guess about the peaks. A slow follower is deferred, so its samples are 100 ms batches, and the peaks came while two leaders' heartbeats
kept the same phase. Jitter shortened the peaks, but the mean stayed above the limit.

**The assertion therefore does not hold in every seed.** That needs a limit fitted between slowdowns of 10 and 13, whose seconds overlap, and would withhold a verdict
that lowers p99. At 13, all of seeds 1 to 10 evacuate the server; in seed 3, which had four before, balancing adds a fifth transfer.

## Shedding on stale reports

When three servers became saturated together, the first to report it could shed its leaderships onto the others. Their reports were up to 2 s old, and showed 1 to 22% of utilization.

| Option | Seeds of 120 with a transfer in the first 3 s |
|---|---|
| Before: a confirmation of 500 ms | 12 |
| [Also await later reports of two unsaturated servers](../experiments/saturation-fresh-reports.patch) | Not counted. A straggler then missed `SheddingTest`'s 2 s. |
| No shedding while the median utilization rises | 6 |
| A confirmation that is 2 s longer while the median rises or is under 10% (chosen) | 0 |

A step from a steady load above 10% to uniform saturation still has only the 500 ms.

Two other causes of failing seeds remain, counted before that change. In 2 of 36 seeds, three machines that are seven times slower hold an election that no transfer started.
In 6 of 36, a loop that is ten times slower also loses its last leadership. The three that were traced had the verdict [at the limit](#a-fourth-transfer).

## Weighing steal time in the balance

On twelve machines a server lost half of its CPU time, and kept its leaderships because two others lost a third. [This patch](../experiments/steal-weight.patch) multiplies a server's load by the median server's share of time, divided by its own.

Twelve simulated servers had 15% steal time, two 33% and one 50%. Cells are failed payments from 8 to 32 s at 16,000 a second:

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Without | 13,566 | 0 | 11,065 |
| With | 8,944 | 0 | 11,065 |

It changed one run of three, and ended no refusals, so it was not kept. A server's shards share their two other servers, which are the only receivers; the other nine cannot help without a replica move.
Even a verdict does not end the refusals, since one receiver then leads eight shards. `OpenFleetBugsTest` shows the kept leaderships.
