# Where a payment's time goes

## The question for 400 machines

On one machine, the servers' CPU limits the rate. Lira's 400 servers have 375 payments a second each, and earlier runs there
had a p99 of 55 ms with idle cores, but none timed a payment's phases, and none ran `d019e2ef`. Loopback has no per-packet
cost or slow machines, and 32 cores cannot hold 400 JVMs or 2 billion keys.

**At the full size, which phases make up the typical payment and the slowest 1%, and are the slowest caused by a few slow
machines, by hot keys, or by every hop?** The answer decides between cheaper hops, fewer hops, and avoiding slow replicas. The
number of peers of a server and the slowest of 400 machines are part of the question, so a smaller cluster cannot answer it.
One run does: 400 two-core servers and 100 two-core load generators, for about 20 minutes.

## Method

The servers and generators ran `d019e2ef` with [phase-trace.patch](../experiments/phase-trace.patch), which changes no message. Each process logs
the same 1 in 1,024 transactions. Every duration is measured on one machine's clock, and a hop is a request's time at its sender
minus its time at its receiver. Parallel calls count by their critical path, so a payment's phases add up to its latency.
Each server also samples its threads' CPU time every 5 s, and runs `bin/network-floor`.

The trace omits refunds, which send no read, and failed payments. Its median, 40.8 ms, agrees with the benchmark's 35 to 47 ms.

```sh
probekv bench --connect db1:7400 --machines 100 --machine-index $I --run-id run-1 --client-threads 1 --warmup-seconds 0 \
  --customers 40000000 --old-records 49 --fee-accounts 64 --wallets 2000 --cycle-rate 100 --hot-key-waiters 500 \
  --rate 0-60000:10,60000:25,60000-150000:15,150000:40,150000:60,150000:60,150000:60,150000:60,150000:60,300000:12,150000:13
```

The VMs have 2 cores and 8 GiB, a least round trip of 2 ms, and default settings. Their traffic goes through user-space tunnels
on the same cores. This is **one run**, of 284 core-hours, on hosts that were busier than in [run 24](fleet-runs.md#run-24-9582fb2): the
network floor's p99 was 101 to 208 ms against 29. So the difference from that run does not measure the code.

## 400 servers, 2 billion keys, 150,000 payments a second

**No minute met the SLO.** 143,029 to 145,803 payments a second committed, 3.1 to 4.5% failed, and p99 was 0.6 to 3.8 s. Every
balance was right. **The audit failed on promise 3:** of 40,588 constructed cycles, 11 took over 2 s, and 2 ended in a lock timeout.

| | Measured | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| A typical payment | 40.8 ms | 7.3 ms | 5.6 | Three round trips of 2 ms (read, commit, replicate) and one sync of 1.3 ms. Today's protocol has a fourth round trip. |
| The slowest 1% | From 1.5 s; mean 12.1 s | 7.3 ms | Over 200 | The same |
| Server CPU a payment | 1,340 µs, and 2,300 µs in the tunnels | 8 µs | 170 | A prototype with three replicas, TCP and fsync, with full batches. At 375 payments a second per server, a batch has one payment. |
| Packets a payment | 14 to 17 | 8 | 2 | Unbatched: two replies to the client, two for the second shard's prepare, and two to replicate each prepare |

### Phases of the run

| Phase | Half had finished | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|
| Start and `init`, by server | 9.4 s | 10.4 s | 11.8 s | 1.4 s | Three of the last five were the placement group's replicas. |
| Loading 2 billion keys, by generator | 93 s | 98 s | 102 s | 4 s | Probably waiting for the same slow shards. By keys, half were loaded at 48 s and 90% at 69 s, so the last tenth took 33 s. |
| The audit, by generator | 59 s | 60 s | 60 s | Under 1 s | They end together, after resolving 599,952 unknown outcomes. |

### Phases of a payment

Cells are mean milliseconds over 40,790 traces from the five minutes. A hop includes the packet gap, the tunnels, and the wait for the receiving loop.

| Phase | Typical (p45 to p55) | p90 to p99 | Slowest 1% |
|---|---|---|---|
| The client's queue and code | 0.2 | 1.3 | 0.2 |
| Failed attempts and their backoff | 0 | 21.6 | **8,768** |
| Client to coordinator and back, for all requests, with admission | **10.6** | **77.9** | 171 |
| Direct locks | 0.6 | 5.3 | 4.5 |
| Reads: hops to the shard | 1.2 | 10.9 | 21.5 |
| Reads: loading keys from the store | 0.5 | 3.0 | 3.2 |
| Reads: lock waits | 0.1 | 6.6 | **2,272** |
| Prepares: hops to the shard | **8.2** | **54.9** | 117 |
| Prepares: lock waits and dependencies | 0.1 | 0.7 | 42 |
| Waiting for the turn's log entry | 0.8 | 3.0 | 22 |
| Replication, of which a sync is 1.3 on average | **18.6** | **63.8** | 720 |
| **Total** | **40.8** | **249** | **12,143** |

### What the machines did

| Share of a server's two cores | Mean | 90th percentile | Highest |
|---|---|---|---|
| Computing: the loop in user mode | 11.8% | 13.1% | 15.8% |
| Computing: compilers, collector and other threads | 1.6% | | |
| Sending: the loop in the kernel | 5.0% | 5.6% | 6.0% |
| Sending: other processes, which are the tunnels | **41.3%** | 44.2% | 48.5% |
| Disk: the log's and the store's threads | 5.2% | | |
| Disk: idle with I/O pending | 3.4% | 4.9% | 8.8% |
| Waiting: stolen by the host | 9.5% | 15.7% | 61.2% |
| Waiting: idle | 23.8% | 29.6% | 39.0% |

Processes and the kernel count separately, so the column sums to 102%. A loop ran for 34% of the time, and **was runnable without a CPU
for another 38%.** It made 1,560 turns a second for 375 payments. The generators were 54% busy, and at most 65%.

### Why the slowest were slow

| Payments | Cause | Evidence |
|---|---|---|
| Typical | Every hop | Hops and replication are 95% of the time. The floor's four idle-process round trips took 15 to 19 ms, so a hop between loops costs twice the network's. 395 servers served the longest phase of some typical payment. |
| p90 to p99 | Machines with steal time and busy loops | 20 servers served a third of the longest phases. The top ten had 12 to 33% steal time, against a median of 8%, and loops 77 to 98% busy. |
| Slowest 1%, and the failures | **Three saturated servers, and waiting for them** | The only loops above 90% were those of servers 398, 399 and 400. They had turns of seconds, and spent up to 14% of the time in collector pauses, against a median of 0.07%. In 62% of the slowest payments the longest phase was failed attempts, and in 22% a lock wait. 44% of the traced settlements were among them. |

**Those three servers are the placement group's replicas:** `InitialMap` puts the group on the last shard's servers, and it shares
their only loop. Their steal time was about 20%, and eleven machines with over 25% were not saturated. Server 398 was judged slow at least twice, and its
leaderships still rose from 5 to 10, so the balancer had stopped helping just where it was needed. No profile was taken. Whether the
placement work saturated them, or the three shared a hot shard, is therefore a guess; the first fits the 7,000 to 10,000 placement messages a second.

The samples show a state that sustains itself. For minutes, servers 398 and 400 made 3 to 7 turns in 30 s, against about 45,000 elsewhere, with a third of a core in the collector. Server 400 stayed
so while it led no shard, and server 399 entered that state later. The loops got no more CPU time than others, about a third of a core. So one turn reads all of a backlog, no timer or election runs
meanwhile, and whatever is repeated for lack of an answer becomes the next backlog. By reading, each repeated report is answered with all missing deltas or the whole map.

A locking read of a striped counter needs every stripe, so one stalled server stops the settlements of all such counters, and their checkouts queue behind them.
That is the likely path from 0.75% of the servers to 4% of the payments. No wait graph was captured. The detector's messages rose from
0.05 to 2.3 a payment meanwhile.

At 300,000 offered for 12 s, 280,581 a second committed with a median of 128 ms, at half the CPU per payment. So the fleet is not short of CPU for payments.

### What follows

1. **Machines mostly wait for packets, so change how they coordinate.** Locks, reads of the store and syncs are 5% of a typical payment, and cheaper payments would free at most 12% of a machine.
   Fewer packets per server free the tunnels' 41%, and with it the loop's wait for a CPU.
2. **Replication is the largest phase,** at over twice a prepare's round trip, although both are one round trip. Split it into the packet gap, the deferred follower and the follower's sync before changing it.
3. **The tail needs work to move away from a stalled server.** Keep the placement group off the payments' loop, bound its work per turn, and reproduce this collapse in the simulator with one slow placement leader.

Hot keys and cold data, the other two candidates, are 2% of a typical payment.

## Three servers on 12 cores, 75,000 payments a second

These figures are of `d019e2ef`. [three-server-profile.md](three-server-profile.md) has those after the flat data path, and the plan for 240,000 a second.

`trace/run-one-machine 75000` of the patch ran three times for 120 s on an idle 32-core machine, with under 3 s of steal time in each. All met the SLO and
passed the audit. Commas separate the runs.

| | Measured | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| Server CPU a payment | 138, 134, 135 µs | 8 µs | 17 | The prototype with full batches. It takes 17 µs at 150,000 a second, and 46 at 50,000. |
| A typical payment | 3.5, 3.0, 3.1 ms | 0.9 ms | 3.4 | One sync, which took 0.9 to 1.0 ms, including its second `fdatasync` |

| Phase, mean ms | Typical | Slowest 1% |
|---|---|---|
| Client to coordinator and back | 0.72, 0.60, 0.64 | 4.7, 3.2, 2.2 |
| Hops to shards, and direct locks | 0.43, 0.35, 0.36 | 5.4, 3.5, 2.6 |
| Lock waits, key loads and dependencies | 0.02, 0.01, 0.01 | 0.4, 0.2, 0.9 |
| The client's queue, and waiting for the turn's log entry | 0.09, 0.08, 0.08 | 0.6, 0.3, 0.2 |
| **Replication** | **2.23, 1.95, 2.02** | **12.2, 9.4, 30.8** |

| Share of the 12 cores | Runs |
|---|---|
| Computing: the loops in user mode | 44%, 44%, 43% |
| Sending and waking: the loops in the kernel | 22%, 23%, 24% |
| Disk: the log's threads | 5%, 5%, 5% |
| Disk: the store's writer, flushes and compactions | 14%, 11%, 12% |
| Compilers and collector | 1%, 1%, 1% |
| Idle | 14%, 16%, 15% |

**Here the machines are busy, so each payment must cost less.** The nine loops make 63,000 to 75,000 turns a second: one for each payment, so nothing is
batched, and a third of their time is in the kernel. Each server's log is syncing 70% of the time, so a commit waits for the running sync and then its own.
Replication is the longest phase of 64 to 95% of the slowest payments. Whether their syncs waited behind compactions was not measured.
