# Earlier runs on one machine

These figures were published before [those of `eea03ff`](#the-figures-published-with-eea03ff), which describe the two
machines. All but RESP's predate the key filter and the [failure work](../decisions/failure-at-peak.md), and used six shards.

## Highest rate within the SLO (idle machine)

`payments`, searched and then confirmed for 20 s. The three systems ran alternately.

| System | `--search-from` | Payments/s | Server CPU per payment, µs |
|---|---|---|---|
| probekv (`a8b36a3`) | 30000 | 52,369, **63,760**, 80,609 | 144, 131, 100 |
| `6840f73` | 15000 | 27,499, none¹, 39,398 | 147, 93 |
| PostgreSQL 18 (`bin/bench-postgres`, 32 connections) | 2500 | 4,643, **5,522**, 6,300 | 1,137, 967, 765 |

¹ Stopped after 190 s, before its audit, having missed the SLO at 46,266/s.

probekv commits 11.3 to 12.8 times PostgreSQL's rate in the same round. **The goals of 75,000/s and
100 µs were met in one search of three.** A new cluster holds 80,000/s (next table). A search first
writes 5 to 10 million records, so it is confirmed during compactions, and its confirmation lowers
the rate in steps of up to 21%. The six event loops are the limit: when their delay rises, group
transfers queue on the 200 wallets and p99.9 fails. CPU per payment is high below the peak because
loops spend spare time on smaller batches.

Three later searches on `37aa938` gave 76,745/s at 112 µs, 93,971/s at 88 µs, and no result within 170 s on a
contended host. In the one uncontended round, 93,971/s compares with 6,000/s for PostgreSQL in 8 s steps of
1,000/s, and with at least 40,000/s for `baseline`. PostgreSQL's other rounds gave 4,000/s and no step within the
SLO; `baseline` did not finish in them.

| Workload | Highest step within the SLO | PostgreSQL | Ratio | Goal |
|---|---|---|---|---|
| `payments-uniform`, 10 s steps of 10,000/s | 70,000, 80,000, 70,000 | 16,000, 14,000, 14,000 (128 connections, 4 s steps of 2,000/s) | 4.4, 5.7, 5.0 | 5 |
| `payments-locking`, 5 s steps ([details](../decisions/early-lock-release.md)) | 12,000 in three runs | 5,900 (closed loop, preliminary study) | 2.0 | 2 |

## Latency against load, and overload (idle machine)

`--rate 20000:4,40000:4,60000:4,80000:20,160000:12,56000:8`

| Offered/s | Committed/s | p50, ms | p99, ms | p99.9, ms | CPU, µs |
|---|---|---|---|---|---|
| 20,000 | all | 2.0, 2.0, 2.2 | 6, 6, 8 | 10, 11, 14 | 314, 310, 322 |
| 40,000 | all | 2.3, 2.3, 2.9 | 7, 10, 68 | 15, 27, 313 | 174, 179, 206 |
| 60,000 | all | 2.8, 2.6, 2.7 | 10, 8, 7 | 18, 17, 11 | 123, 120, 118 |
| 80,000 | all | 3.4, 3.5, 3.8 | 12, 39, 13 | 25, 85, 24 | 95, 98, 95 |
| 160,000 | 110,883, 113,025, 115,267 | 23, 23, 72 | 605, 552, 502 | 4,379, 4,168, 4,448 | 78, 76, 76 |

The excess gets `OVERLOADED` after 4 to 5 ms at the median and 190 to 300 ms at p99. Failures end
and p99 is under 50 ms again 1, 2 and 2 s after the overload. With an overload right after the
warm-up (`--rate 40000:2,160000:8,56000:5`), `b62f64a` commits 120,999, 114,630 and 110,533/s and
recovers in 1 s; `a8b36a3` commits 80,640, 124,627 and 116,836/s. One run on the busy machine, with
10 CPUs for the servers and 6 for the generator, kept 58,000 of 150,000/s and recovered after 9 s.

## Other scenarios (busy machine, one run each)

| Scenario | Options | Result |
|---|---|---|
| Zones 2 ms apart | `--zone-rtt-ms 2 --rate 30000:5,42000:20` (11 CPUs) | Checkout p50 6.8 ms, p99 18.1 ms |
| Hot counter | `--workload hot-counter --rate 25000:8,50000:20` | 50,000 adds/s at p99 13 ms; p99 of reads 22 ms, debits 37 ms, sweeps 28 ms |
| Deadlocks | `--workload cycles --zone-rtt-ms 2 --rate 20000 --warmup-seconds 25` | Broken in 7.9 ms, p99 13.3 ms (27.3 ms after a 15 s warm-up) |
| Stalled holder | `--workload thrash --rate 3900 --seconds 12 --warmup-seconds 25` | Throughput is back in the next second, latency after 2 s; nothing fails |

## RESP

`payments` on the busy machine (`72289b3`), alternately with the Java client: `--warmup-seconds 10` and 4 s steps,
as in `--rate 20000:4,30000:4,40000:4,45000:4,...`. RESP [chains its transactions](../../docs/resp.md).

| | `--target resp` | Java client | Ratio |
|---|---|---|---|
| Highest step within the SLO | 50,000, 30,000, none | 70,000, 70,000, none | 71%, 43%, none |
| Most committed/s in any step | 55,554, 54,028, 37,437 | 94,310, 82,457, 65,576 | 59%, 66%, 57% |
| Server CPU per payment in that step, µs | 140, 137, 166 | 92, 106, 96 | |

**RESP's peak is over half the Java client's in every round, but within the SLO it met that goal in one round of
three.** In the third, at load average 46, neither client met the SLO. A RESP payment costs each side one socket
read and one write, and nearly twice the messages between servers, because it is not routed to its shard.
Without chaining (`--resp-no-chaining`) the peak is 6 to 18% lower, and the median latency 1 to 2.4 ms shorter.

## Failure under load (busy machine)

`--rate 25000:8,50000:56 --fault 14:kill:2,22:start:2,46:pause:3,54:resume:3`. The rate is 85% of
this machine's confirmed peak.

| Event | Worst p99 of a second | Slowest payment | Failed | p99 under 50 ms after |
|---|---|---|---|---|
| Kill | 2.1 s | 5.3 s | 0 | 6 s |
| Restart: catch-up, then leaders return | 1.1 s | 4.7 s | 19,294 | 18 s |
| Pause | 2.2 s | 5.6 s | 10,238 | 6 s |
| Resume | 0.4 s | 3.4 s | 11,088 | 5 s |

**This misses the goals** of 2 s per payment, 5 s to the SLO and no second spike. Commits resume
within a second, but the four remaining loops barely exceed the offered rate. A restarted server
then takes CPUs from them to compile and to catch up. All failures are `OVERLOADED`.

## Steady state

`--heap-mb 1536 --old-records 14 --rate 10000 --seconds 1800` with `-XX:+AlwaysPreTouch`, on the
busy machine's saturated CPUs (load average 8 to 63). Each server grew from 15 to 33 million keys.

| Quantity | Result |
|---|---|
| Resident memory | 2,375 to 2,499 MiB |
| Log | at most 1,024 MiB |
| Collector pauses | median 3.9 ms; 9 of 1,084 over 50 ms; longest 186 ms; no full collection |
| Payments | p50 6 ms, p99 554 ms, 0.46% failed: **SLO missed** |

The run cannot separate compaction stalls from the competition for its CPUs.

## The figures published with `eea03ff`

Three servers with default settings share 12 virtual CPUs and one virtual disk, on JDK 17.

| Machine | Hardware | Command |
|---|---|---|
| Idle, unless stated | 32-vCPU AMD EPYC (family 25) VM, 125 GiB; its host has other tenants | `bin/bench-suite SCENARIO`: servers on CPUs 0-11, generator on 16-31 |
| Busy | 32-vCPU AMD EPYC (family 26) VM; other work uses the remaining CPUs and the disk | `taskset -c 28-31 bin/probekv bench --cpus 16-27` |

The idle machine ran three alternating rounds of `b141341`, and of `7adc1c1` for `uniform` and `locking`.
† marks a run from a five- or six-minute period in which the virtual CPUs together waited over 100 s for the host.

### Highest rate within the SLO

Searches with `-- --trial-seconds 2`. probekv's `payments` and `uniform` were confirmed for 20 s, the others for 10 s.

| Scenario | System | Payments/s | Server CPU per payment, µs |
|---|---|---|---|
| `payments` | probekv | 111,590†, 72,401†, **97,957** | 77, 108, 87 |
| | `6840f73` | 47,609, none†¹, 49,449 | 93, 79 |
| `postgres-payments` | PostgreSQL 18, 32 connections | 4,712†, 4,897†, **6,407** | 943, 910, 758 |
| `uniform` | probekv | 100,463, 86,208†, 106,325 | 98, 110, 93 |
| | `6840f73` | 54,494, 56,919, 56,978 | 117, 108, 101 |
| `postgres-uniform` | PostgreSQL 18, 128 connections | 18,577, 7,677†, 16,778 | 508, 833, 570 |
| `locking` | probekv | 12,065, 13,201†, 12,975 | 440, 419, 418 |
| | `6840f73` | 3,259, 3,257, 3,448 | 1,036, 933, 969 |
| `postgres-locking` | PostgreSQL 18, 12 connections | 4,081, 3,945†, 4,104 | 955, 953, 949 |

¹ Stopped after 100 s, before its audit, having missed the SLO at 56,569/s.

| Goal | Result by round |
|---|---|
| `payments`: 10 times PostgreSQL | 23.7, 14.8, 15.3 |
| `payments`: 75,000/s at 100 µs | **Met in two rounds of three** |
| `payments-uniform`: 5 times PostgreSQL, and 91,000/s | 5.4, 11.2, 6.3; **the rate in two rounds of three** |
| `payments-locking`: twice PostgreSQL | 3.0, 3.3, 3.2 |

The six event loops are the limit. CPU per payment is higher below the peak, because loops spend spare time on
smaller batches. [One search of an earlier build](throughput.md#a-search-without-a-result) confirmed no rate.

### Latency against load, and overload

Scenario `load`, in steps of 3 to 8 s. The first two runs are †.

| Offered/s | Committed/s | p50, ms | p99, ms | p99.9, ms | CPU, µs |
|---|---|---|---|---|---|
| 20,000 | all | 2.6, 2.2, 2.1 | 16, 7, 7 | 24, 13, 11 | 328, 330, 334 |
| 40,000 | all | 3.3, 2.5, 2.6 | 16, 8, 9 | 24, 12, 22 | 212, 195, 200 |
| 60,000 | all | 3.3, 3.0, 2.9 | 12, 12, 15 | 20, 22, 27 | 128, 130, 129 |
| 80,000 | all | 4.3, 4.2, 3.2 | 17, 115, 12 | 33, 184, 21 | 99, 102, 97 |
| 100,000 | 94,468, all, all | 24, 10, 3.6 | 405, 75, 15 | 2,337, 344, 24 | 95, 85, 81 |
| 180,000 | 105,132, 108,167, 119,109 | 41, 148, 125 | 592, 742, 733 | 662, 1,123, 2,832 | 87, 84, 78 |

The excess is refused. One second after the load falls to 63,000/s, nothing fails and p99 is under 50 ms.

### Zones and hot keys

| Scenario | Load | Result |
|---|---|---|
| `zones` | 45,000/s, zones 2 ms apart | Checkout p50 7.6, 44†, 7.0 ms; p99 15.3, 254†, 14.3 ms |
| `hot-counter` | 50,000 adds/s on one key | p99 9, 284†, 7 ms |

In the two † runs, 0.3 to 0.4% of the payments failed. [Deadlock detection](../../docs/deadlock-detection.md) has the figures for
cycles and lock queues.

### RESP

Scenario `resp` runs `payments` and [pipelines its transactions](../../docs/resp.md#pipelines-and-shared-connections). It commits 45,491†, 58,212† and
41,554/s within the SLO, at 160, 125 and 164 µs. That is 41%, 80% and 42% of the Java client's rate in the same round,
so **the goal of half was met in one round of three.** A RESP payment costs each side one socket read and one write,
and nearly twice the messages between servers, because it is not routed to its shard.

### Failure under load

Scenario `failure`, at 63,000/s, which is 64% of the median peak. The second run is †.

| Event | Slowest payment, s | Failed | Seconds with failures or p99 over 50 ms | Worst p99 of a second, s |
|---|---|---|---|---|
| Kill | 1.2, 0.9, 0.7 | 0, 0, 0 | 3, 2, 2 | 0.7, 0.5, 0.3 |
| Restart, 6 s later | 2.7, 1.0, 2.1 | 25,530, 20,424, 97,233 | 18, 10, 10 | 1.1, 0.5, 0.6 |
| Pause | 2.4, 1.8, 2.4 | 1,485, 0, 2,774 | all 6, 2, all 6 | 1.4, 1.2, 1.5 |
| Resume, 6 s later | 0.7, 0.4, 0.4 | 7,784, 0, 0 | 4, 2, 2 | 0.4, 0.2, 0.2 |

In [three runs of `8ace1b9`](../decisions/counter-windows.md#cost-on-three-servers), a restart cost 5 to 8 s outside the SLO and 0 to 6,127 payments.

A kill meets the goals of 2 s per payment and 5 s to the SLO. **A pause misses them in two runs of three, and a
returning server causes a second spike.** The four remaining loops have little spare capacity at this rate, and a
restarted server takes up to five of the shared CPUs to compile its code and replay its log. In
[three further runs](../decisions/failure-at-peak.md#the-returning-server) on an oversubscribed host, this rate missed the SLO
even before the kill; payments took up to 7 s, and 14 to 35% failed.

Scenario `slow-disk`, at 63,000/s, delays each sync of one server. Cells give the seconds outside the SLO, and the
worst p99 among them.

| Added delay | Run 1 | Run 2† | Run 3 |
|---|---|---|---|
| None, for 4 s | 0 | 4, 378 ms | 0 |
| 20 ms, for 6 s | 0 | 2, 70 ms | 0 |
| 200 ms, for 14 s | 7, 207 ms | 14, 753 ms | 3, 89 ms |
| 3 s, for 10 s | 2, 98 ms | 10, 720 ms | 0 |
| None, for 16 s | 11, 233 ms | 16, 157 ms | 0 |
| Failed payments | 0 | 464,622 | 0 |

**The goal of no spike is missed** from 200 ms on.

### Collectors, JDKs, TLS and lock queues (busy machine)

On an earlier build, the second step of `--rate 25000:8,55000:15`. Loops absorb extra work in larger batches
at this rate, so costs show mostly as latency; their effect on the peak was not measured.

| Variant | p50, ms | p99, ms | CPU, µs | Median and longest pause, ms |
|---|---|---|---|---|
| JDK 17, G1 (default) | 2.7, 3.3 | 10, 126 | 129, 136 | 3.4 and 33 |
| JDK 17, Parallel | 3.7, 3.3 | 72, 24 | 142, 135 | 5.2 and 52 |
| JDK 25, G1 | 2.6, 3.2 | 16, 13 | 129, 131 | 3.6 and 23 |
| JDK 25, ZGC | 6.1, 5.3 | 6,263, 62 | 160, 138 | not recorded |
| TLS on all connections | 3.6, 4.9 | 14, 35 | 134, 136 | 3.5 and 35 |
| `--hot-key-waiters 500` | 3.2 | 13 | 134 | |
| `--hot-key-waiters 5000` | 4.7 | 18 | 134 | |

### Steady state (busy machine)

One run of `89cba71`. Each server grew from 15 to 69 million keys.

```sh
taskset -c 9-11 bin/probekv bench --cpus 0-8 --loops 2 --client-threads 2 --old-records 14 --rate 30000 --seconds 1800
```

| Quantity | Result |
|---|---|
| Payments | 54 million: p50 2.8 ms, p99 14.8 ms, p99.9 31 ms, slowest 245 ms, none failed. **SLO met** |
| Seconds with p99 over 50 ms | 7 of 1,800; the worst had 189 ms |
| Resident memory of a server | 2,911 to 3,092 MiB in the first minute, and at most 3,143 MiB; indexes and filters grow with the keys |
| Log directory | 1,057 MiB, with its spare segments |
| Collector pauses | median 3.5 ms, longest 20 ms; no full collection |

### Interfaces (busy machine)

`--workload interfaces --seconds 1`, without and with `--target resp`; one run each. A pipeline counts as one
operation, and is 64 concurrent calls in Java. Hot keys, and the keys of single and pipelined reads, are Zipf 0.99.

| Operation | Clients | Java/s | RESP/s | Ratio | p50 with one client, Java and RESP, ms |
|---|---|---|---|---|---|
| Point read | 512 | 415,053 | 80,337 | 19% | 0.5 and 0.7 |
| Point write | 512 | 99,378 | 37,171 | 37% | 1.5 and 1.6 |
| Increment of a hot key | 512 | 36,187 | 30,416 | 84% | 1.4 and 2.1 |
| Pipeline of 64 reads | 16 | 8,343 | 8,943 | 107% | 0.7 and 1.2 |
| Pipeline of 64 writes | 16 | 3,913 | 3,368 | 86% | 2.9 and 2.6 |
| Pipeline of 64 increments | 16 | 3,292 | 3,226 | 98% | 2.4 and 3.1 |
| Pipeline of 64 writes to hot keys | 16 | 172 | 1,516 | 881% | 7.1 and 2.4 |
| Pipeline of 64 increments of hot keys | 16 | 1,199 | 811 | 68% | 2.4 and 2.9 |
| Read 1,000 keys | 8 | 2,899 | 1,750 | 60% | 2.0 and 2.5 |
| Lock 1,000 keys | 8 | 2,540 | 1,589 | 63% | 2.0 and 2.9 |
| Write 1,000 keys | 8 | 1,009 | 987 | 98% | 3.4 and 3.7 |
| Read 1 MiB | 4 | 888 | 801 | 90% | 2.5 and 3.0 |
| Write 1 MiB | 4 | 193 | 224 | 116% | 6.9 and 8.5 |

An unpipelined RESP command needs its own system calls, which the Java client shares among concurrent requests.

Bulk load writes 660,000 to 910,000 accounts a second on the idle machine. A server killed after
about 700,000 payments opened its storage in 0.9 s.

## The figures published with `c272b4d`

Searches with `--trial-seconds 2`, alternating with the previous release. `payments` was confirmed for 20 s, the others for 6 s.

| Workload | `--search-from` | Payments/s | Server CPU per payment, µs | `eea03ff`, payments/s | `eea03ff`, µs |
|---|---|---|---|---|---|
| `payments` | 70000 | 121,684, 140,000, **133,487** | 91, 80, 83 | 92,066, 100,399, **96,535** | 96, 82, 95 |
| `payments-uniform` | 55000 | 87,978 | 128 | 102,300 | 97 |
| `payments-one-shot` | 80000 | 99,349 | 111 | | |
| `payments-locking` | 7000 | 11,772 | 587 | 12,468 | 424 |
| `payments` with `--target resp` | 35000 | 66,580 | 154 | 60,842 | 118 |

At those rates `payments` has a p50 of 4 to 5 ms and a p99 of 26 to 32 ms. PostgreSQL 18 committed at most 6,407/s, at 758 µs, in three
searches on another day (`bin/bench-suite postgres-payments`).

| Goal | Result |
|---|---|
| `payments`: twice `eea03ff`, 25 times PostgreSQL, and 50 µs | **Missed:** 1.38 times, 21 times, and 83 µs |
| `payments-uniform`: 1.5 times `eea03ff` | **Missed:** 0.86 times |
| `payments-one-shot`: 4 times `eea03ff`'s `payments` | **Missed:** 1.03 times |
| `payments-locking`: no worse | **Missed:** 0.94 times |
| RESP: 70% of the Java client | **Missed:** 50% |

Group transfers limit `payments`. They lock several of 200 wallets, and queue once busy loops lengthen each hop. One 2 s trial
committed 173,918/s at 66 µs, with a p99 of 396 ms. CPU per payment is higher below the peak, because loops spend spare time on
smaller batches. [The journal](payment-cost.md) has the breakdown.

## Runs of `e468f3f` and `9582fb2`

[performance.md](../../docs/performance.md#one-machine) has the commands. Every completed audit passed, except the one marked.

### Searches

On an idle machine, in this order. Each search had a limit of 110 s, which was too short for two of them.

| Commit | Confirmed payments/s | Server CPU, µs | p99 ms | Group transfers: p99 ms | `ABORTED` attempts |
|---|---|---|---|---|---|
| `c272b4d` | 96,774 | 111 | 24 | 58 | 0 |
| `9582fb2` | Stopped; 129,431 had missed with p99 54 ms | 88 | | | |
| `c272b4d` | 139,397 | 79 | 26 | 82 | 0 |
| `9582fb2` | 139,397 | 80 | 28 | 218 | 478 |
| `c272b4d` | Stopped; 154,586 had missed with p99.9 676 ms | 73 | | | |
| `9582fb2` | 147,158 | 75 | 35 | 382 | 1,320 |

At a fixed 70,000/s for 15 s on a busy machine, `e468f3f` took 123, 117 and 127 µs, with p99 45, 102 and 39 ms and 0, 243 and 0 failures.
`c272b4d` took 127, 111 and 122 µs, with p99 45, 5,439 and 163 ms and 0, 148,647 and 2,068 failures.

### Spikes

In series A, the clusters with 2,000 and 650 merchants ran at the same time, on 16 CPUs each. The virtual CPUs waited for the host
for 2 to 16% of the time in the runs of `c272b4d`, and 16 to 24% in those of `e468f3f`, so the series is biased against the latter.
Series B ran one cluster at a time, at a load average of 40 to 100 on 32 CPUs. Parentheses give failed payments.

| Series | Commit | Merchants | p99 before, ms | p99 from 5 s after, ms | Spike: committed/s | Messages per payment, before and in the spike | Refusals: p50, p99 ms |
|---|---|---|---|---|---|---|---|
| A | `c272b4d` | 2,000 | 5,615 (548) | 7,753 (1,453) | 46,114 | 5.9, 3.9 | 410, 4,665 |
| A | `c272b4d` | 2,000 | 8,560 (2,284) | 8,454 (3,478) | 73,811 | 7.5, 3.5 | 103, 1,282 |
| A | `c272b4d` | 2,000 | 8,658 (2,158) | 9,314 (980) | 42,098 | 6.4, 4.1 | 484, 4,071 |
| A | `e468f3f` | 2,000 | 723 (23,024) | 316 (0) | 16,847 | 2.8, 3.8 | 740, 4,804 |
| A | `e468f3f` | 2,000 | 466 (0) | 406 (49) | 24,134 | 3.0, 4.0 | 717, 5,091 |
| A | `e468f3f` | 2,000 | 328 (0) | 310 (0) | 24,828 | 3.5, 3.9 | 525, 4,837 |
| A | `c272b4d` | 650 | 3,446 (1,424) | 4,141 (99) | 40,046 | 7.0, 5.5 | 363, 4,077 |
| A | `c272b4d` | 650 | 7,950 (1,940) | 11,141 (1,182) | 70,760 | 8.5, 4.9 | 86, 1,058 |
| A | `c272b4d` | 650 | 5,672 (1,770) | 8,089 (718) | 36,742 | 7.9, 6.4 | 569, 5,578 |
| A | `e468f3f` | 650 | 1,178 (64,276) | 731 (0) | 12,023 | 3.4, 5.1 | 1,061, 5,816 |
| A | `e468f3f` | 650 | 911 (1,488) | 6,524 (5,397) | 18,711 | 3.7, 6.0 | 787, 5,541 |
| A | `e468f3f` | 650 | 624 (10) | 2,650 (4,544) | 23,033 | 4.2, 5.5 | 550, 4,587 |
| B | `c272b4d` | 2,000 | 4,968 (664) | 9,191 (1,024) | 44,470 | 7.7, 5.3 | 424, 3,916 |
| B | `c272b4d` | 2,000 | 3,150 (696) | 10,576 (1,539) | 56,222 | 5.9, 3.4 | 336, 2,673 |
| B | `9582fb2` | 2,000 | 321 (0) | 330 (0) | 34,424 | 3.5, 3.4 | 675, 5,120 |
| B | `9582fb2` | 2,000 | 496 (1) | 468 (577) | 30,523 | 3.3, 3.4 | 467, 5,624 |
| B | `9582fb2` | 650 | 581 (23) | 966 (1,213) | 30,714 | 4.0, 4.4 | 518, 5,530 |
| B, **audit failed** | `9582fb2` | 650 | 796 (162) | 2,259 (43,851) | 21,602 | 3.8, 5.5 | 580, 6,910 |

**The failed audit** (`--seed 767326759`, 1,958,652 payments, no injected fault, no unknown outcome) had two violations: one customer's balance was 548
too high, and one fee account's 10 too low. All merchants balanced. That fits one acknowledged checkout of which only the merchant's credit
was applied. The cause is not known, and the servers' logs were not kept.
The numbers also fit a refund that was reported as failed, but applied everywhere except on the merchant's shard. Either way, the two shards that
agree are those that get `Withdraw` when the merchant's shard withdraws an attempt. A short reading of `Voter`, `WriteCommit`, `InDoubtResolver` and
`OutcomeLedger` found no such path. `Outcome` records and an aborting `Decide` are applied by transaction id, whatever the attempt.
The first reading was right: [commit-attempts.md](../decisions/commit-attempts.md#a-partial-commit-through-a-former-participant) has the cause.

With `--shares settlement=0,refund=0 --warmup-seconds 25 --rate 30000:3,150000:10` and 2,000 merchants, both builds ran at the same time
on the machine of series A. So the lower throughput needs neither settlements nor refunds. Its cause was not isolated.

| Commit | Spike: committed/s | Server CPU, µs | Messages per payment | `ABORTED` attempts |
|---|---|---|---|---|
| `c272b4d` | 42,240, 51,673, 75,374 | 170, 150, 117 | 2.6, 2.4, 2.0 | 854, 794, 258 |
| `e468f3f` | 33,481, 34,095, 46,685 | 212, 214, 199 | 2.1, 2.3, 2.1 | 176, 164, 234 |

### Spikes on an otherwise idle set of CPUs

One run each, with 650 merchants. The last three rows have 3 s steps before and after the spike, so their recovery is not comparable.

| Build | Spike: committed/s | Server CPU, µs | Failed calls: p99 ms | p99 before, and from 5 s after, ms | Failed from 5 s after |
|---|---|---|---|---|---|
| `c272b4d` | 30,846 | 296 | 4,272 | 9,200, 10,658 | 811 |
| `f4baf18` (the second failed audit) | 23,704 | 427 | 5,370 | 732, 753 | 640 |
| With [a limit on the client's backlog](../experiments/call-backlog.patch) | 30,984 | 344 | 4,065 | 511, 790 | 0 |
| That, without the prepare limit | 30,104 | 370 | 3,562 | 503, 815 | 0 |
| That, with four times the start rate | 21,225 | 456 | 5,468 | 557, 885 | 1,475 |

In the spike of `f4baf18`, the generator's garbage collector took 3 to 4.7 of the 16 CPUs, and the servers' JIT compilers 1.6 to 2.7.
The servers' loops fell from 6.5 CPUs to between 4.4 and 5.5. The generator reached its 250,000 calls in flight with both builds. So this
command probably measures the generator's overload as much as the servers'; it should be repeated with separate CPUs (`--cpus`).

The patch refuses calls on the caller's thread once a client loop is 1,024 calls and 100 ms behind. It is not adopted: one run cannot
tell its gain from noise, and its test has never been run. [The call queue](../decisions/call-queue.md) replaced it.

### Refunds

p99 in ms of the two steps of each run of `e468f3f`, at a load average of 30 to 60:

| Servers | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Default | 34, 15 | 49, 23 | 60, 49 |
| Striping disabled | 27, 15 | 47, 34 | 197, 24 |

## `10da494` against `c272b4d`

Three alternating runs on an idle 32-vCPU machine, with three servers on 12 CPUs. Searches had trials of 2 s, 8 s of warm-up
and 8 s of confirmation. Every audit passed.

| Measure | `c272b4d` | `10da494` |
|---|---|---|
| `payments-locking` within the SLO | 12,193, 12,418, 12,418 | 10,443, 11,549, 12,418 |
| `payments-one-shot` within the SLO | 75,569, none (60,316 missed), 118,585 | 81,256, 79,226, 81,256 |
| Pipelined `ADD`s to one key, millions a second, two passes | 1.5 to 2.0 | 1.3 to 2.0 |
| Cold accounts: p99 ms at 15,000/s | 8.3, 8.1, 13.5 | 9.0, 9.4, 8.8 |
| Cold accounts: p99 ms at 30,000/s | 99, 56, 80 | 147, 632, 679 |
| Cold accounts: committed/s of 60,000 offered | 42,168, 47,525, 45,687 | 47,790, 43,631, 42,954 |

The cold runs have 4 million customers, `cache-mb=16`, `storage-memory-mb=64`, 0.5 ms disk reads and steps of 4 s. Their higher p99
at 30,000/s is unexplained. The one-shot searches stopped at 132 to 136 µs a payment, so with CPU left; the cause was not isolated.

## `a9d8e01` against `c272b4d`

The same method, with the [second round of CPU changes](payment-cost.md). docs/performance.md has the rates. `c272b4d` took 98, 129 and 92 µs
on `payments`, and 122, 131 and 135 µs on `payments-uniform`. The 9% that side-by-side saturated clusters showed is inside the searches' noise.
The searches took 8 to 22 trials, and confirmed rates with a p99 as low as 15 ms. Single late trials, not CPU, probably end them.
The figures published before, from another machine with `9582fb2`, were 139,397 and 147,158/s at 80 and 75 µs; a third search was stopped after 129,431/s missed.

## Accounts beyond the caches, again with `54985dd`

Three alternating runs of the same `bin/bench-slow-disk` command. At 30,000/s, p99 was 1,078, 539 and 290 ms, with 1,960, 2 and 0
failures, against 183, 105 and 39 ms for `c272b4d`. The whole run took 76 s against 63 s; with `10da494` the times were equal.

## `57b9d39` against `eea03ff`, `6840f73` and PostgreSQL

Three rounds on one idle 32-vCPU AMD EPYC (family 25) VM, each in the order of the table. Each commit ran its own generator, and
PostgreSQL 18.6 that of `57b9d39`. All twelve audits passed, and no confirmed run had a failed payment.

```sh
bin/bench-suite payments -- --trial-seconds 2 --seconds 15   # and postgres-payments
taskset -c 16-31 bin/probekv bench --cpus 0-11 --search-from 30000 --trial-seconds 2 --seconds 15   # 6840f73
```

| System | Payments/s | Server CPU, µs | p50 ms | p99 ms | p99.9 ms | Trials |
|---|---|---|---|---|---|---|
| `eea03ff` | 110,941, 99,229, 93,845 | 77, 82, 91 | 5.6, 4.4, 4.6 | 33, 29, 24 | 63, 52, 38 | 13, 17, 9 |
| `6840f73` | 38,643, 43,028, 42,140 | 97, 86, 94 | 7.7, 9.6, 10.3 | 17, 19, 20 | 45, 48, 45 | not recorded |
| `57b9d39` | 86,912, 113,461, 139,500 | 122, 97, 81 | 3.6, 4.2, 5.7 | 16, 20, 34 | 26, 44, 80 | 19, 14, 14 |
| PostgreSQL | 6,169, 6,257, 5,738 | 797, 754, 781 | 3.8, 3.7, 2.6 | 37, 29, 16 | 54, 46, 32 | 12, 9, 9 |

- **No gain over `eea03ff` is shown.** The medians differ by 14,232/s, and `eea03ff`'s own runs by 17,096/s. The rounds' ratios are
  0.78, 1.14 and 1.49. At a similar rate, `57b9d39` takes more CPU: 97 µs at 113,461/s against 77 µs at 110,941/s.
- The rounds' ratios to `6840f73` are 2.2, 2.6 and 3.3. It passed 2 s trials at 46,266 to 52,688/s, but had a p99.9 of 29 to 36 s in
  their confirmations.
- The ratios to PostgreSQL are 14, 18 and 24, so **the goal of 30 is missed** in every round.
- The lowest search of `57b9d39` confirmed a p99 of only 16 ms. The vCPUs waited 9 s for the host during it and the following
  PostgreSQL search, against 1 to 2 s in the other pairs. Its trials were not kept, so the cause is unknown.

## `5b7a8f2` against `c272b4d`: accounts beyond the caches, and interference

Three alternating runs on idle 32-vCPU VMs, with the commands of [performance.md](../../docs/performance.md#other-loads) and a new cluster
for each load. Every completed run passed its audit.

| Accounts beyond the caches | `c272b4d` | `5b7a8f2` |
|---|---|---|
| Loading 4 million keys, s | 19.7, 18.9, 17.4 | 6.4, 5.8, 5.8 |
| p99 ms at 15,000/s | 8.2, 7.6, 65.7 | 8.0, 7.7, 8.6 |
| p50 ms at 30,000/s | 16.9, 11.7, 13.6 | 11.1, 8.1, 7.8 |
| p99 ms at 30,000/s | 186, 56, 72 | 295 (3 failed), 47, 38 |
| Committed/s of 60,000 offered | 45,516, 47,429, 48,025 | 52,271, 47,922, 50,042 |
| Failed in that step | 43,855, 35,691, 33,436 | 22,725, 37,567, 29,357 |
| p99 ms in that step | 1,256, 1,123, 1,187 | 628, 903, 1,034 |

After [the changes for cold data](../decisions/cold-data.md), loading is three times as fast as in `c272b4d`, and the regression of `54985dd` no longer
shows in the median. The difference in p99 at 30,000/s is inside the noise. The goal, half of the cached rate or 57,000/s, is still missed.

The interference runs had servers on 6 vCPUs and one generator on 2. The two read loads ran through `bin/bench-slow-disk 1:0` with
`SLOW_DISK_READ_DELAY_US=1000`, 2 million customers, `cache-mb=16` and `storage-memory-mb=64`, without pre-touching.

| Load | `c272b4d`: payment p99 ms | `5b7a8f2` | `c272b4d`: the load's operations | `5b7a8f2` |
|---|---|---|---|---|
| `bulk_puts` | 53.2, 52.9, 54.4 | 50.1, 52.4, 30.0 | 195, 190, 186 | 185, 196, 201 |
| `large_locks` | 118.7, 96.2, 123.4 | 39.2, 42.1, 33.8 | 25, 25, 24 | 15, 18, 17 |
| `large_puts=10` | 29.1, 29.0, 26.5 | 42.7, 28.3, 28.1 | 430, 387, 492 | 684, 705, 698 |
| `large_gets=10` | 16.1, 12.5, 16.3 | 22.1, 18.8, 32.2 | 50, 45, 45 | 43, 51, 45 |
| `random_gets=10` | 8.4, 9.8, 8.8 | 14.9, 11.4, 33.8 | about 360,000 | about 360,000 |
| `ttl_writes=10` | 45.0, 19.3, 40.5 | 56.1, 29.0, 70.5 | about 60,000 | about 60,000 |
| `floor_account=10` | 66.1, 22.8, 13.7 | 15.8, 10.1, 20.8 | | |
| `unread_replies=10` | 14.1, 15.1, 13.1 | 23.2, 17.9, 28.9 | | |
| `bulk_puts=10` | 258, 259, 250 | 305, 257, 303 | 164, 184, 130 | 195, 235, 199 |
| `large_locks=10` | stopped, 484, 578 | stopped three times | unknown, 9, 5 | |

- **`large_locks` now meets the goal of 50 ms**, at a cost to that load: its median latency rose from 6 or 7 s to between 12 and 17 s.
- **Four loads at ten times are worse in every pair:** `large_gets`, `random_gets`, `unread_replies` and `ttl_writes`. Only the last
  misses the goal, and only its ranges overlap. `bulk_puts=10` is worse in two pairs, with more operations. None was profiled.
- **`large_locks=10` has no valid figure for `5b7a8f2`.** A limit of 75 s stopped the runs after their last measured second and before
  the audit, probably while the generator waited for the load's queued transactions. Those took up to 58 s in `c272b4d`. The last two
  seconds of each run had a p99 of 700 and 13, 12 and 12, and 17 and 111 ms.
- Not run: `scans_after_deletes`, `ttl_after_deletes`, payments alone, and the other loads at their normal size.

## `large_locks=10` without a time limit

Two later runs, with three CPUs for the servers and one for the generator, ended after 63 and 80 s and passed their audits. After the measured 12 s, the generator of the second took 47 s to finish its
queued transactions, nearly all with `OVERLOADED`. Its own payments stalled for up to 5 s. In the other run, 6,193 `SET`s of a separate process all succeeded within 0.84 s, so the generator's
one CPU is the likely cause.
