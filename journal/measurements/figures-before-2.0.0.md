# The figures before release 2.0.0, with their commits

This is docs/performance.md as it stood at `5931ab18`. That page now names releases instead of commits. [sustained-2.0.0.md](sustained-2.0.0.md) has the later runs.

[Benchmarks](../../docs/benchmarks.md) defines the workloads, the SLO and the search. All runs use three replicas, fsync, new data and
JDK 17. Comma-separated figures are separate runs, and **bold figures miss a goal**. Each figure names the commit that was
measured. Where that is unknown, † marks the commit that recorded the figure.

## One machine

These runs use 32-vCPU AMD EPYC VMs with one virtual disk, and traffic goes over loopback. The hosts have other tenants, so
rates vary between runs and machines. A *busy* machine also ran other work.

### Highest rate within the SLO

Three servers with default settings share 12 vCPUs, the load generator has 16 others, and the machine is otherwise idle.
A rate is [sustained](../../docs/benchmarks.md#sustained-rates) if each of five consecutive minutes meets the SLO.

```sh
bin/bench-suite sustained -- --rate 120000 --client-threads 5
bin/bench-suite sustained-production -- --rate 70000 --client-threads 5
# For another build's servers, append: --server-launcher OLD/bin/probekv --loops 3 --shards 6
```

| Workload | Servers | Payments/s | Runs that sustained it | Server CPU per payment, µs | Worst minute's p99, ms |
|---|---|---|---|---|---|
| `payments` | `fd9fde1f`, six loops | 140,000 | 1 of 1 | 76 | 41 |
| | `d6bd23d2`, six loops | 140,000 | **0 of 3**: missed after 190, 1 and 25 s; the first two on busy hosts | 75, 69, 75 | **547, 166, 118** |
| | `d019e2ef` | 140,000 | **0 of 3**: missed after 1 s | 75, 85, 78 | **154, 469, 114** |
| | `3fbef9ab`, six loops | 170,000, 150,000, 130,000 | **0 of 1 each**: missed after 94, 120 and 187 s | 62, 71, 80 | **68, 50.2, 404** |
| | `d019e2ef` | Those three | **0 of 1 each**: missed within 6 s | 61, 63, 73 | **97, 187, 106** |
| | `43592df5` | 120,000 | 3 of 3 | 77, 76, 76 | 22, 16, 16 |
| | `d019e2ef` (1.1.0) | 120,000 | **0 of 3**: missed after 2, 84 and 84 s | 87, 83, 83 | **94, 243, 158** |
| | `d019e2ef`, earlier set-up | 82,000 | 3 of 3 | 131, 129, 129 | 26, 30, 36 |
| `payments` with 2,000 wallets | `526cc3a4` | 140,000 | **0 of 1**: missed after 204 s | 67 | **202** |
| `payments-production` | `1479edfc`, three loops | 80,000 | **1 of 2**: missed after 126 s | 119, 115 | 43, **145** |
| | `1479edfc`, three loops | 70,000 | 1 of 1 | 130 | 34 |
| | `d019e2ef`, on another VM | 80,000 | **0 of 3**: missed after 11, 1 and 9 s | 135, 119, 127 | **95, 146, 420** |
| | `43592df5` | 70,000 | **0 of 1**: missed after 130 s | 129 | **226** |
| | `d019e2ef` | 70,000 | **0 of 1**: missed after 15 s | 150 | **156** |
| | `526cc3a4` | 60,000 | **0 of 3**: missed after 244, 134 and 239 s | 153, 150, 150 | **281, 237, 69** |
| | `d019e2ef` | 60,000 | **0 of 3**: missed after 5, 41 and 43 s | 162, 163, 162 | **98, 86, 203** |
| | `d019e2ef`, earlier set-up | 30,000 | **2 of 5** | 337, 339 | 24, 18 |

**Both goals are missed:** 240,000 payments a second, and 85% of the `payments` rate for `payments-production`. Saturated, `3fbef9ab` commits 213,000 a second at 48 µs each. Its runs had four client threads,
and its hosts withheld 2, 13 and 27 s of CPU time. Group transfers are the slowest type, with a p99 of 23 to 29 ms at 120,000/s against 13 to 16 ms for checkouts.

The run of `fd9fde1f` had tracing. It and those of `1479edfc` had no baseline beside them. The other builds alternated with `d019e2ef`, under the newer build's generator. A local cluster on 12 cores has 6 shards, and `payments-production` uses `withInitialLocks`. The *earlier set-up*
had 9 shards, an older generator and no `withInitialLocks`, so only part of the gain over its rows comes from the servers. The highest rate of `d019e2ef` with 6 shards is not measured.

### Bursts

These rates last 8 to 15 s, which is before compaction starts. Use them only to compare workloads and systems.

```sh
bin/bench-suite payments -- --trial-seconds 2 --seconds 15   # 8 s for the other workloads
```

| Workload | Commit | Payments/s | Server CPU per payment, µs | p99 ms |
|---|---|---|---|---|
| `payments` | `57b9d39` | 86,912, 113,461, 139,500 | 122, 97, 81 | 16, 20, 34 |
| `payments-uniform` | `a9d8e01` | 114,136, 120,000, 88,012 | 99, 94, 127 | 47, 49, 33 |
| `payments-one-shot` | `10da494` | 81,256, 79,226, 81,256 | 136, 134, 132 | 44, 35, 23 |
| `payments-locking` | `10da494` | 10,443, 11,549, 12,418 | 655, 593, 558 | 21, 34, 27 |
| `payments` on PostgreSQL 18 (`postgres-payments`), alternating with the first row | | 6,169, 6,257, 5,738 | 797, 754, 781 | 37, 29, 16 |

The median burst is **18 times** PostgreSQL's, against a goal of 30.

### The load generator

Against a [responder that does no work](../../docs/benchmarks.md#the-generators-limits), the generator of `dfcc43eb` offers 500,000 transactions a second
for five minutes, with a p99 of 6 ms, on 11 of its 16 cores. That is not a payment rate. `bin/bench-suite generator` reaches 700,000 a second, and
500,000 with TLS and `runIdempotent`. Each is one run.

### Other loads

| Load | Result | Commit |
|---|---|---|
| Pipelined adds to one key: `redis-benchmark -c 64 -P 128 -n 3000000 ADD hot 1` | 1.3 to 2.0 million a second | `10da494` |
| RESP with [routing](../../docs/resp.md#routing), saturated¹ | 126,000 payments/s, which is **60%** of the Java client's rate; the goal is 80% | `f3505ff0`† |
| Accounts far beyond the caches² | p99 8, 8, 9 ms at 15,000/s | `5b7a8f2` |
| The same at 30,000/s; the goal is half of the cached rate | p99 **295**, 47, 38 ms; every run **misses the SLO at 60,000/s** | `5b7a8f2` |
| A fivefold spike on nine servers³; the goal is a p99 within 1.25 times the earlier one | From 5 s after it, **1.34**, 1.08, 0.97 times; with 650 merchants, **1.39, 1.29**, 0.97 | `6757dbb`, client of `ef98ba5` |
| `bin/bench-suite failure`, 63,000/s: a restart after a kill | **5 to 8 s** outside the SLO; up to 6,127 failures | `8ace1b9` |
| `bin/bench-suite slow-disk`: 200 ms syncs on one server for 14 s | **7, 14, 3 s** outside the SLO | `b141341` |

```sh
# ¹ One run of rising rates with --target resp; journal/decisions/resp-routing.md in the source tree has the steps
# ²
SLOW_DISK_READ_DELAY_US=500 taskset -c 16-31 bin/bench-slow-disk 1:0 --cpus 0-11 --customers 4000000 --server-option cache-mb=16 \
  --server-option storage-memory-mb=64 --warmup-seconds 8 --rate 15000:4,30000:4,60000:4
# ³ On a busy machine
taskset -c 28-31 bin/probekv bench --cpus 16-27 --servers 9 --shards 72 --loops 1 --heap-mb 1536 --zone-rtt-ms 50 --merchants 2000 \
  --wallets 20000 --fee-accounts 8 --warmup-seconds 30 --rate 30000:15,150000:10,30000:5,30000:15
```

### Server failures

The servers are `24fe5e99` with the [failure detector](../../docs/replication.md#failure-detection) of `74b36863`, after enough traffic for it to learn its timeouts.
Both clusters ran at once on an otherwise idle machine. No payment failed.

```sh
probekv bench --customers 200000 --warmup-seconds 28 --cpus 0-11 --heap-mb 2048 --rate 49000:14 --fault 2:pause:3,5:resume:3,11:kill:2
probekv bench --customers 200000 --warmup-seconds 28 --cpus 16-28 --servers 9 --loops 1 --heap-mb 1536 --dir /dev/shm/nine --rate 30000:12 \
  --fault 2:pause:3,2:pause:6,2:pause:9,6:resume:3,6:resume:6,6:resume:9
```

| Event | Seconds with p99 over 50 ms | Worst p99, ms | Slowest payment, ms | Without the detector |
|---|---|---|---|---|
| One of 3 servers pauses, at 49,000/s | **2**, 1, 1 | **557**, 411, 438 | **1,028**, 634, 700 | 3 s; slowest 1,957 to 3,571 ms |
| It resumes | **1**, 0, **1** | 111, 37, 101 | 203, 117, 215 | Similar |
| One of 3 servers is killed | 1, 1, 1 | 232, 222, 140 | 395, 444, 675 | Similar |
| A zone of a 9-server cluster on tmpfs pauses, at 30,000/s | 1, 1, 1 | 473, 475, 464 | 675, 622, 692 | 2 to 3 s; slowest 1,695 to 2,023 ms |
| It resumes | **1, 1, 1** | 151, 160, 90 | 286, 399, 182 | Similar |

### Beside expensive requests

Payments run beside an [interference load](../../docs/benchmarks.md#interference) on an otherwise idle machine. The goal is a p99 of
50 ms. In every completed run, no payment failed and the audit passed.

```sh
PROBEKV_JAVA_OPTS=-XX:+AlwaysPreTouch taskset -c 20-21 bin/probekv bench --cpus 14-19 --loops 1 --heap-mb 1024 \
  --customers 100000 --rate 500 --warmup-seconds 4 --seconds 12 --interference large_puts=10
```

| Load | Payment p99, ms | At ten times the load | Commit |
|---|---|---|---|
| `bulk_puts` | **50.1, 52**, 30 | **305, 257, 303** | `5b7a8f2` |
| `large_locks` | 39, 42, 34 | **No run completed in 75 s; one second had 700** | `5b7a8f2` |
| `ttl_writes` | | **56**, 29, **71** | `5b7a8f2` |
| `large_puts` | | 43, 28, 28 | `5b7a8f2` |
| `unread_replies` | | 23, 18, 29 | `5b7a8f2` |
| `floor_account` | | 16, 10, 21 | `5b7a8f2` |
| `large_gets`, small caches and 1 ms disk reads | | 22, 19, 32 | `5b7a8f2` |
| `random_gets`, likewise | | 15, 11, 34 | `5b7a8f2` |
| `large_puts`, on a new heap without pre-touching and a busy machine | **90** | | `c272b4d`† |
| `scans_after_deletes` with `ttl_after_deletes`, on a busy machine | 8 | | `c272b4d`† |

One transaction of 100,000 keys takes 0.3 to 3.1 s on 4 vCPUs, and delays payments by **up to 500 ms** (`5a053ae`†).

### Change feed and backups

Three servers share 12 vCPUs. None of this has been measured on several machines. The last four rows precede the pushed feed and the present restore.
The pushed feed and the standby have been measured only on a busy machine, far below their goals' rates.

| Measure | Result | Goal | Commit |
|---|---|---|---|
| Peak rate in the 12 s after seven named snapshots (`bin/bench-backup peak-off`, `peak-snapshots`) | **91,200 and 87,200** payments/s against 148,000 and 173,000, with a p99.9 of **1.2 to 1.6 s** | 10% less | `d69fb11e` |
| Backup to S3 with the default of one thread, for each server | **16, 17 MB/s** | 100 MB/s | `d69fb11e` |
| Restore from S3, with one server on 2 busy CPUs | **22 MB/s** | 150 MB/s | `91b47f5f` |
| p99 from commit to delivery with four partitions, at 80,000 one-shard commits/s, on a busy machine | 108 ms | 250 ms at the sustained rate | `f760e215`† |
| A standby over a 50 ms link, at 20,000 payments/s on a busy machine with one disk | Lag at most 343, 224 ms; promotion 2.2, 2.1 s; the primary's CPU unchanged, and its p99 **doubled** | 1 s; 10 s; 10% | `f760e215`† |
| Local backup of 15 million keys, 1.7 GB (`bin/bench-backup restore`) | 14.5, 13.2, 15.4 s | 16.5 s | `7925a5c`† |
| Its restore, with verification and comparison | **29.9, 27.6, 31.5 s** | 15.5 s | `7925a5c`† |
| Peak rate lost to a consumer and a continuous backup (`bin/bench-backup peak-off`, `peak-on`) | **22 to 28%** | 10% | `7925a5c`† |
| p99 from commit to delivery, with both, at 60,000 payments/s | 207, 195, 147 ms | | `a697672`† |

## Many machines

The servers are VMs with 2 cores and 8 GiB, unless stated, in three zones, 2 to 3 ms apart, with default settings. Their traffic goes
through user-space tunnels, and their speed varies by up to a factor of two. Each figure is one run, and every balance was right.
The *network floor* is the time of four sequential round trips, measured beside the load.

### Twelve machines

Twelve eight-core servers with an 8 GiB heap hold 40 million accounts. **No run met the SLO at 150,000 payments a second,** and in each the network floor's own p99 was about 50 ms or more.
The hosts withheld 7 to 27% of the mean server's CPU time. The rows ran on different hosts, so they do not compare the commits.

```sh
probekv bench --connect db1:7400 --machines 6 --machine-index $I --run-id run-1 --client-threads 2 --warmup-seconds 0 \
  --customers 40000000 --fee-accounts 64 --wallets 2000 --rate 0-60000:15,60000-150000:20,150000:60,150000:60,150000:60,150000:60,150000:60
```

| Commit | Interval | p50 ms | p99 ms | Failed | Floor's p50 and p99, ms |
|---|---|---|---|---|---|
| `884df1a4` | One minute on warm servers, with a ramp of 10 s | 26 | **106** | 0 | 16 to 19, 48 to 78 |
| `3e055c5c` | Minute 1 | 23 | **165** | **0.014%** | 13 to 17, 47 to 75 |
| | Minutes 2 to 5, after a stall | 27 to 42 | **444 to 886** | **0.8 to 6%** | 17 to 36, 66 to 214 |
| `12fb798a` with the permit pool's fix | Minute 1 | 35 | **436** | **1%** | 19 to 24, 71 to 318 |
| | A zone is cut off for 60 s | 79 | **2,404** | **18%** | 26 to 40, 91 to 188 |

### 400 servers

Both runs had 2 billion keys, 100 constructed cycles a second, and 500 waiters on one key.

**Commit `d019e2ef` met the SLO in none of five minutes at 150,000/s.** It committed 143,029 to 145,803 a second, with a p50 of 36 to 47 ms and a p99 of **0.6 to 3.8 s**,
and **3.1 to 4.5%** failed. Of 40,588 cycles, **11 took over 2 s and 2 ended in a lock timeout**. The network floor's p99 was 101 to 208 ms, and the placement group's three
servers were saturated. The source tree's `journal/measurements/where-the-time-goes.md` has the command, and each phase's time.

Commit `9582fb2` ran on quieter hosts, with 120 two-core load generators:

```sh
probekv bench --connect db1:7400 --machines 120 --machine-index $I --run-id run-1 --client-threads 1 --warmup-seconds 0 \
  --customers 40000000 --old-records 49 --fee-accounts 64 --wallets 2000 --cycle-rate 100 --hot-key-waiters 500 \
  --rate 0-60000:10,60000:45,0:120,0-150000:15,150000:60,150000:120,300000:15,150000:5,150000:20,150000:30,150000:30,150000:65,150000:25,450000:10,150000:15
```

| Step | Offered/s | Committed/s | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|
| First minute after idle | 150,000 | 149,967 | 23 | **262** | 0.006% |
| Steady, 120 s | 150,000 | 150,056 | 16 | **55.5** | 0 |
| Spike, 15 s | 300,000 | 279,052 | 195 | 1,781 | 4.5% |
| The next 5 s | 150,000 | 171,348 | 26 | 599 | 0.3% |
| Five servers with 40 ms of delay, 150 s | 150,000 | 149,919 to 150,094 | 16 | **50.4 to 81** | 0 |
| Overload, 10 s | 450,000 | 338,931 | 371 | 2,341 | 22% |

In the steady step, the network floor's p99 was 29 ms. A payment took 7.9 messages and 1,195 µs of server CPU. Every
constructed cycle ended within 2 s.

### Faults on 48 servers

Commit `6c93850`, with warm JVMs, pre-touched heaps and 20 two-core load generators. None of the 3.6 million payments after
the warm-up failed, and all 2,347 constructed cycles ended within 0.8 s. The median server's steal time was 5%, and the
highest 43% before the faults.

![Committed payments and p99 latency in each second. The rate stays near 18,000 a second, except for one second at 13,000 when a zone is cut off. p99 peaks at 1.1 s.](fleet-runs-zone-loss.svg)

```sh
probekv bench --connect db1:7400 --machines 20 --machine-index $I --run-id run-1 --client-threads 1 --customers 4800000 \
  --fee-accounts 8 --merchants 1200 --wallets 240 --cycle-rate 12 --hot-key-waiters 60 --warmup-seconds 20 --rate 18000:25,18000:175
```

| Event at 18,000/s | p99 |
|---|---|
| None | **66 ms**, with a network floor of 42 ms |
| The top merchant's leader loses power, and restarts after 18 s | 726 and 259 ms in two seconds, then **67 ms** |
| That server's zone is cut off for 60 s | 1,107 and 1,148 ms in two seconds, then **100 ms** |
| The zone returns | 125 and 249 ms in two seconds, then **68 ms** |

### Zone loss on 400 servers

A zone was cut off for about 42 s at 150,000 payments/s. The offered rate returned after about 4 s. Power loss under load
has not been measured at this size.

| Seconds from the cut | p99 ms | Failed | Commit |
|---|---|---|---|
| 0 to 30 | **6,472** | **2.6%** | `eda61c6` |
| 30 to 60 | **879** | **1.0%** | `eda61c6` |
| 60 to 90 | **195** | **0.6%** | `eda61c6` |

### A spike on 48 servers

Commit `7afe1bf`, on a slow network: every server has 3 ms of added delay and 12 ms of jitter, and the floor's p99 is
140 to 180 ms. The load rises from 50,000 to 150,000 payments/s for 10 s.

```sh
probekv bench --connect db1:7400 --machines 20 --machine-index $I --run-id run-2 --client-threads 1 --customers 4800000 \
  --fee-accounts 8 --merchants 3300 --wallets 20000 --warmup-seconds 25 --rate 10000:10,50000:20,50000:20,150000:10,50000:5,50000:10,50000:20
```

| Merchants | p99 before, ms | In the spike | 5 to 15 s after | Committed/s in the spike |
|---|---|---|---|---|
| 3,300 | 307 | 1,782 | 378 | 112,627 |
| 1,200 | **667** | 2,373 | 631 | 114,164 |

- Throughput does not collapse in overload: 151,987/s commit of 320,000 offered.
- Refusals take **1.4 s** at p99, against a goal of 250 ms.
- With 1,200 merchants, settlements [queue for their hot counters](../../docs/load-control.md#locking-reads-of-a-hot-counter). Their
  p99 is still **10 s** at the end of the run, and 18 payments get `LOCK_TIMEOUT`.

## Deadlocks

These times are simulated. A ring's time runs from its closing request to the first grant, on six idle servers. The
[oracle](../../docs/testing.md#deadlocks) runs 4 to 500 contending clients under faults. Each figure is the worst seed's.

| Cycle | 1 ms links, ms | 50 ms links, ms | Commit |
|---|---|---|---|
| Ring of 2 | 15 | 603 | `be30859`† |
| Ring of 5 | 22 | 877 | `be30859`† |
| Ring of 200 | 289 | 928 | `be30859`† |
| Ring of 10,000, on 99 servers | 297 | 1,429 | `be30859`† |
| Oracle, 487 seeds | 1,280 | 1,560 | `51aae59`† |
| Oracle with `--wide`, cycles through a queue's order, 60 seeds | | 1,860 | `7b935a7`† |

```sh
bin/simulate deadlocks oracle --seed 70000 --count 200   # and with --wide, --large or both
bin/simulate deadlocks measure rings                     # and long-rings
```
