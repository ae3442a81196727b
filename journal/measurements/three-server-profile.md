# Six leading loops limit three servers to 166,000 payments a second, with a quarter of the cores idle

This is the profile after the flat data path. [The earlier table](where-the-time-goes.md#three-servers-on-12-cores-75000-payments-a-second) has `d019e2ef`.

## Method

`5fc6baf5` ran with [loop-profile.patch](../experiments/loop-profile.patch), which adds counters and logs each operation of 10 ms or more. The machine had 32 otherwise idle
AMD EPYC vCPUs: 12 for the servers, and 16 for the load generator. The script needs async-profiler 4.1 at `target/linux-x64/libasyncProfiler.so`.

```sh
trace/profile-run 1 140000 "" --loops 3 --shards 6
trace/profile-run 1 1000 "" --loops 3 --shards 6 --wallets 2000 --closed-loop-clients 4000   # saturated
trace/profile-run 1 80000 "" --loops 3 --shards 6 --workload payments-production
```

**Each column is one run, and covers seconds 22 to 33 of a new cluster.** The compilers are still active then, compaction has hardly begun, and no record has expired. So these are
no sustained rates, and production's cost is too low. The figures include the counters and the profiler. Attaching it paused servers for up to 50 ms in second 21. Every audit passed.

A *leading loop* leads a shard, and coordinates that shard's transactions. Each server has two, and a third loop that only follows. Costs are µs a payment, summed over the servers.

## Cost and limit

| | `d019e2ef`, 75,000/s | **140,000/s** | **Saturated** | **Production, 80,000/s** | Limit |
|---|---|---|---|---|---|
| Committed a second | | 140,596 | 166,423 | 79,976 | 1.5 million |
| Server CPU | 134 to 138 | 65.1 | 55.4 | 120.2 | 8 |
| Ratio to the limit | 17 | 8.1 | 6.9 | 15 | |
| A typical payment, ms | 3.0 to 3.5 | 6.8 | 15.9 | 11.1 | One sync |
| A sync, ms | 0.9 to 1.0 | 0.46 | 0.52 | 0.81 | |
| p99 of the median and the worst second, ms | | 33, 167 | 87, 125 | 110, 758 | |
| Failed | | 466 | 0 | 0 | |
| Idle share of the 12 cores | 15% | 24% | 23% | 20% | |
| The vCPUs waited for the host, s in the whole run | Under 3 | 6.1 | 1.9 | 0.7 | |

The limit is a prototype with three replicas, TCP, `fdatasync` and full batches, on 12 cores. It was timed on another machine, runs only checkouts, and has no waits, elections or compaction.

| Threads | 140,000/s | Saturated | Production |
|---|---|---|---|
| **Six leading loops, user mode** | **32.7** | **30.5** | **56.0** |
| Six leading loops, kernel | 9.2 | 4.7 | 15.4 |
| Three following loops | 7.3 | 5.8 | 12.4 |
| The log | 5.7 | 3.8 | 9.1 |
| The store: its write buffer | 2.6 | 2.7 | 3.6 |
| The store: sorted runs, flushes, compaction and reads | 4.7 | 5.5 | 15.3 |
| Compilers, collector and others | 2.8 | 2.3 | 8.4 |
| Busy share of a leading and of a following loop | 98%, 34% | 98%, 33% | 95%, 33% |
| The load generator, with five client threads | 28 | 39 | 53 |

**A busy loop is not yet a saturated one.** It spends spare time on shorter turns and more packets, so from 140,000/s to saturation its kernel time halves. Its user time falls by only 7%.
Six loops at 30.5 µs could not exceed 197,000 payments a second even without a kernel.

## The leading loops

A sample's role is its outermost caller, except that applying always counts as applying. Its component is its innermost frame. Each table adds up to the leading loops' time.

| Role | 140,000/s | Saturated | Production |
|---|---|---|---|
| Sockets, TLS, peers' codec, queues and timers | 15.1 | 8.8 | 33.2 |
| Shard leader | 12.2 | 11.8 | 17.2 |
| Coordinator, with the clients' codec | 9.1 | 8.6 | 11.9 |
| Applying as a leader | 2.5 | 2.8 | 4.0 |
| Applying as a follower | 2.5 | 3.0 | 4.2 |
| Raft and checkpoints | 0.6 | 0.4 | 0.9 |

| Component | 140,000/s | Saturated | Production |
|---|---|---|---|
| System calls that send | 7.2 | 3.5 | 11.9 |
| Those that receive, poll and wake | 2.0 | 1.4 | 3.7 |
| Netty | 1.7 | 1.0 | 5.3 |
| TLS | | | 5.9 |
| Codec, with the write cursor's reads | 4.7 | 4.4 | 7.8 |
| Value table and key filter | 5.7 | 6.1 | 7.6 |
| Coordinator | 4.0 | 3.7 | 5.2 |
| Loop, queues and connections | 3.9 | 3.1 | 5.6 |
| Lock table and detector | 2.8 | 3.1 | 3.9 |
| The shard's locking and commit | 3.8 | 3.4 | 5.6 |
| Stripes | 1.8 | 1.8 | 2.3 |
| Load control and metrics | 1.4 | 1.2 | 1.7 |
| Prepare and outcome tables | 1.4 | 1.5 | 2.0 |
| Raft and log | 1.0 | 0.7 | 1.6 |
| Feed and expiry | | | 0.7 |
| Others | 0.4 | 0.3 | 0.6 |

**No Java method takes 3%.** Saturated, the largest are `KeyPrefetcher.prefetchKeys` (0.9), `HashIndex.findFrom` (0.7), `TypeCodec.writeValue` (0.6), `WireReader.readVarLong`, `KeyView.hasKeyBytes` and
`ServerLoop.send` (0.5 each; the last has the patch's counter). The first twenty add up to about 8 µs. Virtual and interface dispatch takes 0.9 at 140,000/s.

| For each payment | 140,000/s | Saturated | Production |
|---|---|---|---|
| Turns of all loops | 0.16 | 0.08 | 0.26 |
| Packets that servers send | 0.57 | 0.25 | 0.83 |
| Clients' requests | 2.19 | 2.18 | 2.19 |
| Messages to the same loop | 4.61 | 4.59 | 4.65 |
| To another loop of the server | 0.27 | 0.26 | 0.29 |
| To another server | 1.32 | 1.15 | 1.52 |
| Commits on one, two and more shards | 0.62, 0.35, 0.03 | 0.63, 0.34, 0.03 | 0.61, 0.36, 0.04 |
| Prepares to the same loop, another loop and another server | 1.00, 0.08, 0.33 | 1.00, 0.08, 0.33 | 1.00, 0.09, 0.35 |
| KB allocated (19 at `d019e2ef`; the goal was 2) | 9.0 | 8.9 | 16.6 |

Locking reads (1.02) and plain reads (0.06) stay on the coordinator's loop, so 13% of the calls to shards are remote. System calls were not counted. A send and a receive for each packet and a poll
for each turn give about 1.3 a payment at 140,000/s. **A send costs at least 13 µs,** because loopback also runs the receiver's TCP and wakes its thread.

## Why the slowest payments were slow

The rows cover seconds 11 to 33 on all three servers. A turn, write or sync that overlaps a collection includes its pause.

| Count, and the longest in ms | 140,000/s | Saturated | Production |
|---|---|---|---|
| Collections, with a mean of 8 to 9 ms | 57, 17 | 65, 21 | 62, 23 |
| Turns of 10 ms or more | 129, 46 | 92, 26 | 220, 39 |
| Log writes of 10 ms or more | 33, 24 | 12, 23 | 31, 86 |
| Log syncs of 10 ms or more | 36, 40 | 13, 16 | **190, 215** |

- **In `payments`, no stall explains p99.** The worst second had 278 ms, and nothing in it took over 19 ms. So payments queued.
  Where is an inference, since no payment was traced: group transfers are 1.06% of the payments and so decide p99, each of their steps waits for a turn of a full loop, and
  they hold their wallets meanwhile. The saturated run had ten times the wallets, and no failure. Some server collects every 0.4 s, which can start such a queue.
- **In production, the log waited for the disk.** p99 stayed below 40 ms until second 26, and was then 105 to 758 ms. Seconds 30 and 31 had syncs of 116 to 215 ms, and 5.2 s of
  long syncs accumulated in all. The three servers share the disk. Whether the store's writes or the host caused it is unknown, and the disturbed run below had no sync over 28 ms.

## Other settings, at 140,000 a second

| Loops, shards | CPU | Leading loops: user, kernel | Packets | p50, ms | p99 of the median and the worst second | Failed | The vCPUs waited, s |
|---|---|---|---|---|---|---|---|
| 3, 6 | 65.1 | 32.7, 9.2 | 0.57 | 6.8 | 33, 167 | 466 | 6.1 |
| 3, 9 | 76.7 | 48.1, 13.2 | 0.83 | 7.6 | 44, 971 | 1,689 | 0.4 |
| **4, 9** | 78.5 | 41.1, 18.2 | 1.30 | **4.1** | **17, 44** | **0** | 0.2 |
| 3, 6 with more stripes | 65.2 | 35.1, 7.6 | 0.46 | 8.6 | 48, 108 | 4,118 | 0.3 |

Four loops and nine shards had the lowest latency, but used 11 of the 12 cores, so they cannot be the way to 240,000. One short run does not justify another default.
More stripes (`minAddsPerRead` 20, `maxReadsPerSecond` 2) lowered the commits on several shards from 38% to 24%, and saved no CPU.

Six further runs measured the host instead of the code, and rank nothing:

| Loops, shards, load | Committed a second | CPU | The vCPUs waited, s |
|---|---|---|---|
| 3, 6, saturated | 54,170 | 103 | 369 |
| That, with the JVM's default inlining limits | 41,573 | 125 | 359 |
| 4, 9, saturated | 94,768 | 91 | 243 |
| 4, 9, 160,000/s | 131,837 | 77 | 114 |
| 4, 9, production at 90,000/s | 89,580 | 120 | 69 |
| 4, 12, saturated | 78,657 | 99 | 340 |

## What 240,000 a second needs

Two budgets apply. With 15% of slack, **all threads may take 42.5 µs, and six leading loops 21.** They take 55.4 and 35.2. Moving work fixes only the second, and ends at 217,000 with no slack.
A bound is what the profile attributes to the work, less the prototype's cost where it has one. Only a part of step 1 was built, and bounds 2 and 4 overlap.

| | Step | Bound, saturated | Rate at the bound, alone | Risk |
|---|---|---|---|---|
| 1 | **Move sockets, TLS and the peers' codec to an I/O thread.** | 8.8 from the leading loops; 15.1 at 140,000/s, and 33.2 in production | 217,000 | Each hop gains two hand-offs, and group transfers depend on hops. [For RESP](../decisions/resp-throughput.md) it raised the total CPU. |
| 2 | **Run an uncontended call to the loop's own shard in one pass.** That is 84% of the calls. Each is now two queued messages, with state at both ends. | 18.7 from both budgets: coordinator and leader take 20.4, and the prototype 1.7 | 327,000 | The largest bound and the least likely. [The coordinator](../decisions/coordinator-cost.md) gained 25% and [the leader](../decisions/flat-locks.md) 10% from flat data. It must keep the prefetching. |
| 3 | **Put followers on the loop that leads nothing.** | 3.0 from the leading loops | 182,000 | A replica's loop is its shard id modulo the loop count, and would have to change with its role. That loop would be 70% busy, so it cannot also do step 1. |
| 4 | **Find a key once,** with its lock in its entry of the value table. | 5.5 from both: values, filter and lock table take 8.9, and the prototype 3.4 | 197,000 | Locks on uncached keys need entries. |
| 5 | **Write sorted runs without the buffer's copy.** | 4.7 from all threads: 8.2 against 3.5 for sorting and writing alone | None | Compaction will add to these threads in a longer run. |

Steps 1 and 3 leave 23.4 µs on the leading loops. Then steps 2, 4 and 5 must still save 13 µs, which is over half of their bounds. **So no single realistic step reaches the target.**

Two other limits come before it. At 28 µs a payment the load generator needs 6.7 cores, so more client threads, which means more packets. And 200 wallets already fail payments at 140,000/s.

For production, step 1 comes first by far: its role is 46% of the leading loops, while the feed and expiry take 1% in this interval. Its slow syncs need a trace of the disk.

## A thread for sends moves 2 µs and costs 4

[send-thread.patch](../experiments/send-thread.patch) is the cheapest part of step 1: one thread makes a server's write system calls. It is **unsafe**, since it has no back pressure and can write to a reused descriptor.
It ran only on one standalone server with one loop and two CPUs, under 400 closed-loop clients with 200,000 customers and 2,000 wallets. The variants alternated, at 0.1 packets a payment.
The four vCPUs waited 19 to 52 s for the host in each run, and the loop was never over 58% busy. Every audit passed.

| | Without | With `-DsendThread=true` |
|---|---|---|
| The loop in the kernel | 5.5, 5.5, 5.5 | 3.5, 3.3, 2.9 |
| The new thread | | 5.1, 3.7, 3.9 |
| The loop in user mode | 25.5, 20.4, 24.8 | 25.5, 25.2, 23.2 |
| Committed a second | 18,171, 22,162, 10,943 (6,255 failed) | 17,342, 18,023, 22,210 |

The rates rank nothing. The loop saves 2 to 2.6 µs of kernel time, and the server spends about 2 more in all. So step 1 probably raises the total that the other steps must cut, and its 217,000 is too high.
The patch has not run on three servers, with TLS or on an idle machine.

## Wrong guesses

- **That collections or syncs cause the p99 of `payments`.** Both are too short.
- **That the second shard is the main cost.** A third fewer such commits changed nothing.
- **That some hot method was left.** The largest takes 0.9 µs.
