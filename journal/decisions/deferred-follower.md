# Deferring the second follower

## Problem

On two-core virtual machines at the fleet's rate per server, half of all messages between servers were Raft's:
5.9 of 12.2 a payment. An entry holds about one command there, so each costs four packets and three fsyncs.
An fsync took about 200 µs of CPU on those machines.

## Options

48 servers, `payments` at 18,000/s with 8 fee accounts. Settings changed every 6 s in one warm cluster, in three
rounds. Each figure is the median over a phase's seconds.

| Variant | p50, ms | p99, ms |
|---|---|---|
| Both followers at once | 26.8, 26.9, 27.0 | 65, 67, 70 |
| One follower deferred (chosen) | 25.0, 25.1, 25.4 | 59, 64, 69 |
| Deferred, and at most three small appends in flight | 25.7, 26.8, 26.9 | 56, 62, 63 |
| Both at once, at 28,000/s | 38.9, 44.8 | 101, 108 |
| Deferred, at 28,000/s | 37.4, 41.9 | 96, 102 |

One sampled server sent 5,800 packets a second with both followers served at once, and 4,400 to 5,200 with one
deferred and appends coalesced. The latency gain is much smaller than expected from that.

Limiting the appends in flight trades median for tail within the noise, and a limit of one added 5 ms. It was
removed; [the patch](../experiments/deferred-follower-coalescing.patch) restores it.

## The timeout

A request that is overdue goes to both followers, so a failed follower costs one timeout.

| Timeout | Result |
|---|---|
| Twice the median latency, 50 ms trials | Jitter started so many trials that only 10% of packets were saved. |
| Three times the median, 25 ms trials | The table above. In the simulator a crash delayed a commit past `DeferredFollowerTest`'s 10 ms. |
| 1.5 times the 90th percentile (chosen) | Short on a steady network and long on a noisy one. The test passes unchanged. |

## Cost

A commit stays on two of three disks for up to 100 ms instead of about 1 ms. It was always acknowledged on two.
After a leader's crash the deferred follower usually cannot win the election.

## On three servers

At 63,000/s on one machine, one run each:

| | Leaderships of the killed server | Slowest payment after a kill | After a pause |
|---|---|---|---|
| One follower deferred | All four to one survivor | 2.3 s | 4.3 s |
| Both at once | Two to each | 1.6 s | 1.7 s |

Clusters of three servers therefore defer no follower. The effect on the peak, and that of the network-delay signal,
were not measured.

## One choice per loop

Each leader chose in a trial of 25 ms, every 3 s and after every overdue request. A server's four leaders therefore
used both connections, and their appends seldom shared a packet. `FollowerRanking` replaces the trials with one mean
latency per peer, which the deferred follower's batches keep current. After an overdue request, both followers are served only
until the preferred one has answered it.

| 24 simulated servers at 9,000/s, one seed | Packets a payment | Raft's | p50, p99, ms |
|---|---|---|---|
| Trials | 9.88 | 3.84 | 18.3, 42.2 |
| One ranking; both followers are served until the next tick | 9.48 | 3.49 | 18.3, 41.7 |
| One ranking (chosen) | 9.39 | 3.39 | 18.3, 42.5 |

A faster choice was expected to lower p99 too, and did not. [Other runs](second-participant.md) have more seeds and 400 servers.

The cost is that one survivor inherits all of a failed server's leaderships. After a zone cut, eight survivors led 8 shards
and eight led 4; with trials, three led 8, five 7, five 5 and three 4. In that one run each, with the waiting prepares too, the busiest loop was 55 to 62%
busy instead of 65 to 72%. p99 in the third second was 594 ms instead of 66, and the cause was not found. Four more
seeds on 12 servers differed by at most 17 ms in every second.

## The test's other seeds

With 60 other seeds, 19 of 300 fault cases of `DeferredFollowerTest` had a commit of 11 to 27 ms. None was the first commit after its fault.
The test's state machine is backlogged at 64 unwritten values, and the leader then applies nothing until a checkpoint.
Without that limit no commit took over 10 ms, so the deferral is not the cause. The test is unchanged.
