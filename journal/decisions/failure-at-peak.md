# Failure at peak

## Problem

At 70% of peak, a payment should complete within 2 s of a kill or pause, the SLO should be back in 5 s, and neither the
server's return nor a slow disk should cause a second spike. [The first runs](../measurements/one-machine-runs.md) had 5.6 s, and an
18 s spike. Figures below are single runs at 63,000/s on the busy machine unless stated. Sampling each thread's CPU and
run-queue time once a second separated the causes.

## Two servers were too slow

Three servers saturated near 105,000/s, and two near 70,000/s. A backlog of 0.6 s therefore took seconds to drain, and
group transfers piled up meanwhile.

| Change | Own effect | Kept |
|---|---|---|
| Two shards per loop. With one, a failure doubled some loops' leaderships. | Slowest payment after a kill 3.3 s instead of 4.3; after a pause 1.8 s instead of 3.6 | Yes |
| A loop that has just campaigned lets others win the next election | Leaderships split two and two; no latency gain beyond the noise | Yes |
| Elect at once when the leader refuses connections; release such a coordinator's locks after one check, and resolve restored prepares after two | Kill: 1.6 s instead of 3.9. Pause: 1.7 s instead of 5.0. Lock admission changed between these runs too. | Yes |
| A new leader announces itself to the coordinators that searched for it | Not measured alone; searches were 240 ms apart by then | Yes |
| [No deferred follower](deferred-follower.md#on-three-servers) on three servers | 1.6 and 1.7 s instead of 2.3 and 4.3 | Yes |

The fast election had a side effect: no shard was silent for long enough to count as a failover, so admission refused up
to 11,120 payments of the burst. A resent call to an unreachable server now counts.

## Leadership transfers

A transfer aborted the shard's unprepared transactions. Decisions sent to the old leader were lost, and calls bounced
between the two replicas until a timeout.

| Option | Assessment |
|---|---|
| Send the lock table to the successor | No drain, but a second way to hold a lock, with its own safety argument. Not built. |
| Defer new locking reads, wait up to 100 ms for the holders, and hold messages during the election (chosen) | It only delays and forwards messages, which the protocol already tolerates. |

`LeaderTransferTest` runs ten transfers under load with no abort and no transaction over 80 ms. On real servers this did
not shrink the spike at the first transfer, although it was the first suspect: p99 was 514 ms, and 14,000 payments failed.

Bug: simulator seed 7101076 crashed a leader that was asked to transfer before it served.

## The returning server

| Change | Own effect | Kept |
|---|---|---|
| Run transactions on three in-memory nodes first, so that the leader's code is compiled | At the transfers, p99 82 ms instead of 514, and no failure. The preceding seconds got worse: 68,000 failures instead of 17,000. | Yes; it now starts 3 s later and runs more slowly |
| Catch up at twice the live rate | After a pause, p99 158 ms instead of 293, and no failure instead of 3,700. After a restart, 23,000 failures instead of 47,000. | Yes |
| Lower priority for the compiler, the warm-up and the store's writer | Idle machine: worst p99 152 and 393 ms, against 374 and 176 | No |
| [No uncommon traps](../measurements/throughput.md#second-round) | Slower code; worse overall | No |

Catching up now takes about as long as the outage, during which a busy shard has two current replicas.

The spike remains. For several seconds the restarted process uses two CPUs to compile, nearly two to replay its log and
one for the store, and the other servers' loops wait for a CPU 10 to 30% of the time. Giving each server its own CPUs
would be a different test, and was not run.

On the idle machine, `255271d` was closer to the goals than [the published runs](../measurements/one-machine-runs.md#failure-under-load)
of `b141341`, which ran on another instance of it. Two of these four runs had the lower priorities.

| Event | Slowest payment, s | Failed | Seconds outside the SLO |
|---|---|---|---|
| Kill | 1.8, 1.5, 0.9, 1.2 | 0, 11,120, 0, 0 | 2, 2, 1, 2 |
| Restart | 0.7, 0.7, 0.7, 1.0 | 3,451, 0, 0, 0 | 5, 4, 5, 5 |
| Pause | 1.3, 2.2, 1.6, 2.8 | 0 | 2, 3, 2, 3 |
| Resume | 0.2, 0.2, 0.4, 0.3 | 0 | 1 |

Running the two commits alternately did not settle whether that is a regression. The host was oversubscribed: the
virtual CPUs waited 141 to 356 s in each 80 s run, and every run missed the SLO before its first fault. The audits passed.

| Commit | Slowest payment, s | Failed, of 3.7 million |
|---|---|---|
| `255271d` | 11.1, 14.5, 8.0 | 2,097,422, 622,035, 1,251,333 |
| `b141341` | 5.7, 5.4, 7.0 | 794,859, 1,280,176, 521,548 |

A second alternating comparison, on the busy machine's hardware with no other work, shows no regression. The restart
spike varies more between runs than between the commits. The audits passed.

| Commit | Failed after the kill | Failed after the restart | Slowest payment in the pause, s | Failed in the pause |
|---|---|---|---|---|
| `255271d` | 0, 0, 11,368 | 17,763, 0, 2,849 | 5.2, 3.6, 3.2 | 19,682, 0, 158 |
| `f778608`, the code of `b141341` | 0, 0, 0 | 0, 35,006, 0 | 1.7, 2.6, 2.2 | 0, 12,593, 0 |

## A slow disk

A server option could be set by accident, and could not reach RocksDB's own syncs. `bin/bench-slow-disk` preloads a
library instead. It delays syncs, not reads, so a disk with slow reads is still unmeasured; those block a loop.

Two followers commit without the leader's disk, so 20 ms a sync was invisible. At 200 ms the server handed over all its
leaderships, presumably because one segment switch took its oldest entry past the 1 s limit. That cost a third of the
loops: p99 reached 1 s, and 30,000 payments failed. A leader now stays while syncs complete and its log is under 3 s
behind, and successive transfers alternate their targets. The same run then had one second over the SLO, with p99
78 ms. A checkpoint that takes 3 s also causes a hand-over, since the leader would soon stop applying entries; no test
covers that rule.
