# A learned failure detector cuts the slowest payment of a pause from 2 s to 0.7 s

## Problem

A paused or cut-off server closes no connection, so every layer waited for its own fixed timeout: followers 450 to 600 ms,
clients 1 s, shards 1.1 s for a coordinator, and a cut-off coordinator 1 s before it gave a call back. The target at 60% load was one
second outside the SLO, with p99 at most 500 ms and a slowest payment of 750 ms.

## Options

| Option | Assessment |
|---|---|
| Shorter constants, with heartbeats every 50 ms | Meets the target in the simulator. It doubles the idle traffic, and any pause of 200 ms in a cold or starved process causes an election. Rejected without a new run. |
| Learn from heartbeats | The pauses of an idle process do not predict those of its first large transaction. Not built. |
| **Learn from steady traffic, and give one verdict for each server** (chosen) | Idle and new servers keep the old timeouts exactly, and send nothing more. |

`FailureDetector` is the rule, for servers and clients: a minimum, plus twice the longest silence of 10 to 20 s, plus round trips and congestion.
A silence is measured with the clock, so it includes the observer's own pauses and steal time. The verdict counts ticks, so those cause no suspicion.
A late peer is probed, because the end of a load looks like a failure.

`PeerMonitor` holds a loop's verdicts. Elections, leader searches, the release of locks, vote queries, permit pools and isolated
coordinators follow it. It generalizes the refused connection, which was the only shortcut before.
**It does not delete the fixed timeouts,** as was planned. They are the only rule for a stalled group or loop on a live server, and for peers without evidence.

## Server processes

Three alternating runs on an idle machine of 32 cores, `24fe5e99` against it with the detector. Both clusters ran at once, on separate CPUs:

```sh
probekv bench --customers 200000 --warmup-seconds 28 --cpus 0-11 --heap-mb 2048 --rate 49000:14 --fault 2:pause:3,5:resume:3,11:kill:2
probekv bench --customers 200000 --warmup-seconds 28 --cpus 16-28 --servers 9 --loops 1 --heap-mb 1536 --dir /dev/shm/nine --rate 30000:12 \
  --fault 2:pause:3,2:pause:6,2:pause:9,6:resume:3,6:resume:6,6:resume:9
```

49,000 is 60% of the 82,000 that three servers sustained before the data path's rewrite. The sustained rate of nine is unmeasured. Both pauses include the
top merchant's leader. No payment failed, and every audit passed. The vCPUs waited 33 s for the host in the first old run, 4 s in the first new one, and about 1 s in the others.

| Event | Build | Seconds with p99 over 50 ms | Worst p99, ms | Slowest, ms |
|---|---|---|---|---|
| One of three pauses | Old | 3, 3, 3 | 1,425, 1,712, 1,507 | 1,957, 3,571, 2,089 |
| | New | **2**, 1, 1 | **557**, 411, 438 | **1,028**, 634, 700 |
| A zone of nine pauses | Old | 3, 2, 3 | 1,286, 1,253, 1,335 | 2,007, 1,695, 2,023 |
| | New | 1, 1, 1 | 473, 475, 464 | 675, 622, 692 |
| One of three is killed, 6 s after a resume | Old | 1, 1, 1 | 198, 260, 358 | 428, 536, 528 |
| | New | 1, 1, 1 | 232, 222, 140 | 395, 444, 675 |
| One of three resumes | Old | 1, 0, 1 | 78, 49, 68 | 309, (the pause's), 180 |
| | New | **1**, 0, **1** | 111, 37, 101 | 203, 117, 215 |
| The zone resumes | Old | 1, 1, 1 | 89, 148, 106 | 259, 385, 317 |
| | New | **1, 1, 1** | 151, 160, 90 | 286, 399, 182 |

Bold figures miss the target. The first new run's miss is unexplained. **A return still costs one second outside the SLO,** and its cause was not
investigated. Followers were not made warmer: the second after the failover had a normal p99 in five of the six runs.

## Each change's own gain, in the simulator

`timeline --servers 3 --merchants 600 --wallets 100 --shares GROUP_TRANSFER=4 --no-scenarios --rate 600:20,3000:1,3000:1,3000:2 --fault 21=CUT_HOT_ZONE`,
with temporary switches. One figure for each seed.

| Changes | p99 of the cut's second, ms | Slowest, ms | Over 500 ms |
|---|---|---|---|
| None | 1,130, 1,188 | 1,532, 1,827 | 810, 902 |
| The servers' detector, without the clients' | 1,188, 1,212 | 1,663, 1,745 | 786, 817 |
| The clients', without the servers' | 782, 737 | 1,335, 1,237 | 329, 337 |
| All | 438, 381, 442 | 647, 483, 766 | 14, 0, 18 |
| All, but a new leader still takes prepared holders for stalled | 449, 389, 438 | 733, 528, 717 | 24, 1, 21 |
| All, but pools keep a failed server's permits, and get no early resend | 449, 391, 446 | 639, 537, 836 | 18, 2, 14 |

Neither detector helps much alone. The two changes to permits are within the noise of three seeds, and were kept because each removes a wait that
has no purpose.

- **An election as evidence.** On nine servers, only 20 to 22 of the 36 pairs across the cut had a verdict. One missing verdict leaves a transaction in
  doubt for 1.1 s: the slowest payments took 586, 1,294 and 502 ms, and 1,204 to 1,458 ms in three earlier runs. A coordinator that learns of a new leader while the old one is silent now
  suspects that server. That gave 27 to 29 verdicts, and 537, 569 and 496 ms. It uses the announcement that a new leader already sends to those who searched for it.
- **An isolated coordinator** answers its clients' pings, so their detectors see nothing. It now fails idempotent calls once most of its peers are
  silent. Only `FastFailoverTest` covers this; it was not run on processes.
- **Three times the longest silence** gave timeouts of 260 to 390 ms, and 1 and 45 payments over 500 ms on nine servers, against 7 and 6 with twice.
- **Wrong guess:** the 1.3 s payments were lost decisions of live coordinators. Faster vote queries for those changed nothing, and were removed.

## False suspicions

| Condition | Old | New |
|---|---|---|
| Simulator, three servers at 400/s for 60 s: pauses of 14 ms every 40 ms; 50 ms between zones; both | 0; 0; 0 leadership changes | 0; 0; 0, and no suspicion |
| The same with pauses of 30 ms, which overloads them | 20 | 20, and no suspicion |
| Processes: four clusters at once on two CPUs of an overloaded machine, idle and at 300/s for 120 s, then at 100 and 700/s for 150 s | 0 elections | 0, and no suspicion |

[count-elections.sh](../experiments/count-elections.sh) runs the last row. Its first half had the factor of three. Nine scripts of `checks/bugs` with pauses, cuts or lasting load
held, three at a time on two CPUs. Seeds from 4*10^11 give every loop a detector that suspects after 25 to 300 ms.

In the overloaded old run, the audit found a follower nine entries behind. It passed 5 s later, so the audit's wait was too short.

## At 1,000 servers

A message costs one hash lookup, and a tick one visit to each known peer: 40,000 visits a second for each loop. Only learned or suspected peers are probed,
at most 20 times a second while they are late. But few pairs are steady at that size. A deferred follower refuses pre-votes for 300 ms, and most shards
wait 1.1 s for a failed coordinator unless an election tells them. **The gain there is unmeasured, and will be smaller.** The next step would be
to spread verdicts in batches. An announcement of each new leader to every loop was rejected: a zone would send 1,300 times 4,000 messages.

## The stall 31 s into a zone cut

It was seen once, on twelve machines, and **is not explained.** Two simulated cuts of 37 s or more, on nine servers and on six with eight times the
group transfers, had no second over 91 ms after the failover. The timers near 30 s are the congestion marks, which those runs include, and
the client's map refresh, which is 3 s at that size. The simulator has no RocksDB or TCP, so flushes and reconnects remain suspects.
