# Earlier runs on one machine

These figures were published before [the current ones](../docs/performance.md#one-machine), which describe the two
machines. All but RESP's predate the key filter and the [failure work](failure-at-peak.md), and used six shards.

## Highest rate within the SLO (idle machine)

`payments`, searched and then confirmed for 20 s. The three systems ran alternately.

| System | `--search-from` | Payments/s | Server CPU per payment, µs |
|---|---|---|---|
| probekv (`a8b36a3`) | 30000 | 52,369, **63,760**, 80,609 | 144, 131, 100 |
| Tag `baseline` | 15000 | 27,499, none¹, 39,398 | 147, 93 |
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
| `payments-locking`, 5 s steps ([details](early-lock-release.md)) | 12,000 in three runs | 5,900 (closed loop, preliminary study) | 2.0 | 2 |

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
as in `--rate 20000:4,30000:4,40000:4,45000:4,...`. RESP [chains its transactions](../docs/resp.md#pipelining).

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
