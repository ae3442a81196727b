# Figures that the manual had at `3c7f0d9`

The [rewrite of the docs](../decisions/manual.md) kept one figure for each claim. These passages had further runs or conditions that no other
journal entry has in full. They are unchanged, apart from links.

## From performance.md

### Highest rate within the SLO

`bin/bench-suite SCENARIO -- --trial-seconds 2 --seconds 8`, with 15 s for `payments`. Three searches alternated with those of `c272b4d`:

| Workload | Commit | Payments/s | Server CPU per payment, µs | p99 ms | `c272b4d`, payments/s |
|---|---|---|---|---|---|
| `payments` | `a9d8e01` | 102,682, 114,913, 105,964 | 104, 94, 98 | 33, 21, 15 | 112,791, 79,154, 119,190 |
| `payments-uniform` | `a9d8e01` | 114,136, 120,000, 88,012 | 99, 94, 127 | 47, 49, 33 | 92,533, 85,897, 81,256 |
| `payments-one-shot` | `10da494` | 81,256, 79,226, 81,256 | 136, 134, 132 | 44, 35, 23 | 75,569, under 60,316, 118,585 |
| `payments-locking` | `10da494` | 10,443, 11,549, 12,418 | 655, 593, 558 | 21, 34, 27 | 12,193, 12,418, 12,418 |

Only `payments-uniform` shows a gain, of 1.3 times at the median. The rates depend on the host: [another machine](one-machine-runs.md)
of this kind reached 139,397 and 147,158/s with `9582fb2`. PostgreSQL 18 committed at most 6,407/s, at 758 µs, in three searches on another day
(`bin/bench-suite postgres-payments`), so the ratio is about 17 against a goal of 30. CPU per payment is higher below the peak, because loops spend
spare time on smaller batches. A saturated loop is bound by memory latency; [the journal](payment-cost.md) has the breakdown.

### One hot key, and accounts beyond the caches

Commit `10da494`, three runs. Pipelined RESP `ADD`s to one key reach 1.3 to 2.0 million a second, because a server commits them in groups
(`redis-benchmark -c 64 -P 128 -n 3000000 ADD hot 1`).

With small caches and 0.5 ms disk reads, 15,000 payments/s have a p99 of 9 ms. **30,000/s miss the SLO**, at 147, 632 and 679 ms (`c272b4d`: 56 to 99 ms),
and at most 47,790/s commit. The goal is half of the cached rate.

```sh
SLOW_DISK_READ_DELAY_US=500 taskset -c 16-31 bin/bench-slow-disk 1:0 --cpus 0-11 --customers 4000000 --server-option cache-mb=16 \
  --server-option storage-memory-mb=64 --warmup-seconds 8 --rate 15000:4,30000:4,60000:4
```

### A spike of five times the load

Nine servers share 12 virtual CPUs of a busy machine, and the generator has 4 others. The client of `ef98ba5` with the servers of `6757dbb`,
three runs for each row:

```sh
taskset -c 28-31 bin/probekv bench --cpus 16-27 --servers 9 --shards 72 --loops 1 --heap-mb 1536 --zone-rtt-ms 50 --merchants 2000 \
  --wallets 20000 --fee-accounts 8 --warmup-seconds 30 --rate 30000:15,150000:10,30000:5,30000:15
```

| Merchants | p99 before, ms | p99 from 5 s after, ms | Failed from 5 s after | Committed/s in the spike | Refusals: p99 ms |
|---|---|---|---|---|---|
| 2,000 | 240, 298, 310 | **321**, 323, 300 | 0 | 101,389, 62,903, 58,102 | **392**, 219, **1,703** |
| 650 | 465, 432, 627 | **647, 556**, 607 | 0 | 99,319, 69,044, 70,311 | **865, 492, 576** |

- Bold figures miss a goal: a p99 within 1.25 times the earlier one, or refusals within 250 ms. The median refusal takes 19 to 31 ms.
- The machine's other load varied, and was lowest in the first runs.
- Without the client's call queue, 23,000 to 38,000 payments commit a second, and refusals take 5 to 8 s at p99.
  [The journal](../decisions/call-queue.md) has those runs.

### Many refunds

Six servers and the generator share 8 virtual CPUs of a busy machine. Commit `e468f3f`, three alternating pairs of runs:

```sh
taskset -c 0-7 bin/probekv bench --servers 6 --loops 1 --heap-mb 1024 --zone-rtt-ms 2 --customers 200000 --merchants 100 \
  --fee-accounts 1 --shares refund=40,settlement=0.2 --warmup-seconds 10 --rate 8000:20,8000:20
```

| Servers | p99 ms | Failed | Messages per payment |
|---|---|---|---|
| Default | 29, 41, 55 | 0, 0, 0 | 3.9 to 4.6 |
| `--server-option striping=false` | 24, 41, 148 | 0, 0, 1,829 | 6.6 to 7.3 |

[The journal](one-machine-runs.md#runs-of-e468f3f-and-9582fb2) has every run.

### RESP against the Java client

**RESP commits about 55% of the Java client's payments, which misses the goal of 70%.** Three servers with one loop share 4 virtual CPUs of a busy
machine, and the generator has 2. The Java client's own rate varied by a factor of two between the runs.

```sh
taskset -c 14-17 bin/probekv cluster start --dir data --loops 1 --heap-mb 1536
taskset -c 18-19 bin/probekv bench --connect 127.0.0.1:7400 --customers 200000 --warmup-seconds 0 --target resp \
  --closed-loop-clients 800 --rate 10:20,10:5
```

| Load | RESP/s | Java/s | Ratio |
|---|---|---|---|
| 800 closed-loop clients | 15,338, 15,230, 30,812 | 26,924, 26,693, 56,131 | 57%, 57%, 55% |
| Overload: 70,000/s offered for 8 s | 16,451, 15,306, 35,706 | 42,922, 31,527, 62,384 | 38%, 49%, 57% |

A RESP payment takes 4.9 messages between three servers and 6.2 between six, against 1.8 and 2.1, because the Java client sends it to its first key's leader.
In overload, 2 to 4% of RESP's started attempts get `ABORTED` and are retried. [The journal](../decisions/resp-overload.md) has every step.

### Large transactions

Three servers with one loop, 1 GiB of heap and 12 shards share four virtual CPUs of a busy machine, and serve 500 payments a second and a
continuous backup. Times are the range of three transactions on new keys of about 30 bytes, with retries.

| Transaction | 10,000 keys, ms | 100,000 keys, ms |
|---|---|---|
| Java: puts | 61 to 339 | 254 to 548 |
| Java: adds | 51 to 191 | 275 to 1,227 |
| Java: `execute` with adds | 67 to 98 | 452 to 513 |
| Java: one locking read, then puts | 209 to 952 | 1,333 to 3,089 |
| `TXN.EXEC` with adds | 121 to 539 | 625 to 2,121 |
| `TXN.BEGIN GETFORUPDATE`, then `TXN.COMMIT` | 207 to 1,185 | 565 to 980 |

**Each transaction of 100,000 keys delays other payments by up to 500 ms.** It takes about 35 MB of the
memory budget at its coordinator, and as much at its shards together. So a heap of 1 GiB runs one at a time,
and 2 GiB two; others get `OVERLOADED`. [The journal](../decisions/large-transactions.md) has deadlocks and a leader's failure.

### Beside expensive requests

Three servers with one loop and 1 GiB of pre-touched heap share six virtual CPUs of a busy machine, and the generator has
two. Each figure is one run of 8 to 12 s of an interference load. Payments alone have a p99 of 8 to 12 ms.
Except for `bulk_puts` and `large_locks`, these figures were published with `c272b4d`, and have not been measured again.

```sh
PROBEKV_JAVA_OPTS=-XX:+AlwaysPreTouch taskset -c 20-21 bin/probekv bench --cpus 14-19 --loops 1 --heap-mb 1024 \
  --customers 100000 --rate 500 --warmup-seconds 4 --seconds 12 --interference large_puts=10
```

| Load | Payment p99, ms | At ten times the size |
|---|---|---|
| `large_puts` | 22, 27 | 28 |
| `bulk_puts`² | **61, 66, 123** | **307** with `c272b4d` |
| `large_locks`² | 23, 27, 34, 48, **111** | not measured |
| `large_gets`¹ | 44 | **79** |
| `random_gets`¹ | 8 | 19 |
| `scans_after_deletes` together with `ttl_after_deletes` | 8 | not measured |
| `ttl_writes` | 10 | 19 |
| `floor_account` | 11; its own debits and credits 12 | 31; 41 |
| `unread_replies` | 21 | **179** |

¹ 2 million customers, 1 ms disk reads, `cache-mb=16` and `storage-memory-mb=64`, without pre-touching.

² The servers share four CPUs at a load average of 15 to 37, and the load comes from a second generator. In alternating runs,
`large_locks` had 107 to 125 ms before locking reads ran in rounds, and a quarter more of its transactions were granted.

**Bold figures miss the goal of 50 ms.** No server died, no payment failed, and leaders changed only by the balancer's transfers.
Without pre-touching, `large_puts` on a new heap has a p99 of 90 ms. [The journal](../decisions/interference.md) has every run.

## From deadlock-detection.md

Another member can end during the validation. The victim was then deadlocked, but its abort was no longer necessary; the
oracle counts about 3% of these. A cycle through a deposed leader or an unreachable server ends with `UNAVAILABLE`.

- A cycle through the order of a queue comes close to 2 s if 32 to 48 clients lock dozens of keys at once on 50 ms links: up to 1,860 ms in 60 such
  oracle seeds. An inherited age advances by one edge in 200 ms.
- If 100 clients each read and then write about half of the same 10 keys on 50 ms links, a transaction finishes every 1.3 s, and every 2 s in the worst
  of 33 seeds. Permits keep them from thrashing, but always admit four at once.

`bin/simulate deadlocks oracle`:

| Options | Seeds | Victims | Longest cycle through holders, on links of 1, 5 and 50 ms | Failed: cycle through a queue | Failed: unfinished |
|---|---|---|---|---|---|
| `--seed 70000` (4 to 48 clients) | 200 | 25,105 | 600, 460 and 700 ms | 0 | 0 |
| `--wide --seed 71000` | 200 | 45,080 | 880, 740 and 1,340 ms | 0 | 0 |
| `--large --seed 72000` (100 to 500 clients) | 80 | 54,167 | 920, 1,080 and 1,560 ms | Not checked | 0 |
| `--large --wide --seed 60000` | 6 | 11,206 | 1,240 and 760 ms; no 50 ms links | Not checked | 0 |
| `--large --wide --seed 7055` | 1 | 19,352 | 1,280 ms, on 1 ms links | Not checked | 0 |

None had a phantom. In an unfinished seed, fewer than 48 of the remaining clients finish in 100 s.

Simulated times run from the closing request to the first grant, on six servers without other load or CPU cost.

```sh
bin/simulate --help   # builds the simulator
java -cp "probekv-tests/target/test-classes:$(cat probekv-tests/target/test-classpath)" \
  io.probekv.deadlock.DetectorMeasurements rings dense hot-key long-rings
```

| Worst seed, in ms | 1 ms one way | 50 ms one way |
|---|---|---|
| Ring of 2 (30 seeds) | 15 | 603 |
| Ring of 5 | 22 | 877 |
| Ring of 200 | 289 | 928 |
| Ring of 10,000 (2 seeds) | 272 | 859 |
| The same on 99 servers | 297 | 1,429 |
| 100 transactions at once on 40 keys, longest cycle (10 seeds) | 25 | 700 |

A handover on a key with 5,000 waiters costs no detector message, or 7 if each waiter blocks another transaction. A cycle through
such a key breaks within 15 ms.

In `bin/simulate timeline --rate 150000:8 --fault 4=CUT_ZONE --messages`, on 400 servers, the slowest constructed cycle takes 852 ms.
Detector messages are 0.8% of all: 0.3% before the cut, rising to 2.8% in the fourth second after it.

On three server processes with one loop each, on a shared and oversubscribed 32-core machine, one run each:

| `probekv bench --zone-rtt-ms 2` | Result |
|---|---|
| `--workload upgrade-storm --rate 500 --cycle-rate 5`, with 4, 500 and 1,000 storm clients | 21, 111 and 103 storm commits a second. No payment fails, and the slowest cycle takes 496 ms. Storm transactions that queue beyond their lock timeout get `LOCK_TIMEOUT` or `OVERLOADED`. |
| `--workload cycles --rate 200 --cycle-rate 0.1 --cycle-length 10000 --cycle-settle-ms 1000` | One victim each, after 386 and 532 ms |
| `--rate 500 --interference floor_account` | p50 of 24 ms for debits and 25 ms for credits, beside 20 ms for payments. No credit fails. |

## From placement.md

**These figures are simulated**, one seed each: the first table of `5e1379c`, and the others, unless marked, of `18740a8`, whose limit was lower. [The journal](../decisions/placement-planner.md) has the
commands, `eea03ff`'s figures, and runs on 48 servers.

| One of three servers, at 2,500 payments/s; p99 was 45 ms | Named after, s | p99 from 10 to 18 s, ms | Leaderships 20 s after recovery |
|---|---|---|---|
| 40 ms of delay | 4 | 53 | All four |
| 5% loss | 4 | 46 | All four |
| 200 ms syncs and reads | 4 | 41 | All four |
| A quarter of its CPU | 4 | 44 | All four |

| Event | Result |
|---|---|
| Five of 400 servers are delayed, at 150,000/s ([`b5e771e`](../decisions/slow-machines.md#400-servers)) | All are evacuated in 7 s. p99 is 150 ms under the fault, and 81 ms from 10 to 14 s. |
| 48 servers, a steady 18,000/s | No leadership change in the minute after the first 30 s |
| 24 servers, overloaded at 70,000/s for 12 s | No server is slow, and no leadership moves |
| 48 servers, a zone is cut off for 25 s | No payment fails. 30 of the other 32 servers lead 5 to 7 shards. p99 is 49 ms while the leaderships return. |

## From change-feed.md

Three servers shared 12 virtual CPUs, at 60,000 `payments` a second, which is about half of their peak. One consumer read the whole feed
beside a continuous backup. Delivery was timed from the acknowledgement of a probe commit every 5 ms. Comma-separated figures are separate runs of 10 s.

| Measure | Result |
|---|---|
| Commit to delivery, p99 | 207, 195, 147 ms |
| The same through `kill -9` of a server, without the backup | 484 ms; at most 648 ms |
| Server CPU per payment, alternating off and on | 119 and 136, 121 and 133, 111 and 116 µs |
| Stored per payment and replica | 330 bytes |

At saturation, a consumer and a continuous backup cost 22 to 28% of the rate (`bin/bench-backup peak-off` and `peak-on`), against a goal of 10%.
Those three pairs of runs included the warm-up and the backup's snapshot, and preceded [one optimization](../decisions/change-feed.md#at-saturation).
A cluster of several machines has not been measured. Each consumer sends every shard ten requests a
second, whatever its partition.

## From storage.md, operations.md and load-control.md

The store is not compressed. With 15 million keys (`probekv bench --workload payments --rate 3000
--old-records 14`, three servers with `--loops 2 --heap-mb 1536`), a server used 2.0 GiB for the store,
1.0 GiB for the log and at most 2.2 GiB of resident memory. After `kill -9` it reopened its storage in
2.8 s. That is one run on 16 heavily oversubscribed cores of a VM, with the files in the page cache.

The estimate of a large shard's key count: Within 2% for keys that are written once, if neighbouring shards have values of similar size. Writes appear within about a minute. A key that is rewritten counts once for each file that holds it, until compaction. One run of payments on 720,000 keys showed 5% too few at its end, and 7% too many a minute later. After two thirds of 439,000 keys were deleted, it showed 13% too few.

So a busy counter serves one locking read in four times that closed time. In a simulated spike with
round trips of about 20 ms, that was 1.1 reads a second for a plain key, and 0.4 for a striped one.

## From testing.md

Commit `bffeb33` ran once for 385 s on nine two-core virtual machines in three zones, with 36 initial shards and three client machines. Their network is tunneled and their processors vary, so times are approximate. The settlement check and `probekv check --connect` ran throughout. `probekv bench` offered `payments` to 200 merchants for 165 s through the Java client, and then through RESP. Each half had 3,000 a second, and two 15 s spikes to 40,000, which is 2.5 to 4 times what the Java client committed.

Each half had power loss of one machine, of a zone and of all; SIGKILL; pauses; three partitions; an old or an empty disk; and two splits. A SIGKILL, a pause and a power loss were in or just after its spikes. From second 300, clocks were between 600 s behind and 300 s ahead. [The journal](promise-check.md#nine-machines-again-bffeb33) has the schedule.

| Check | Cases | Violations |
|---|---|---|
| `DURABLE`, `ABORTED` | 2,819 commits, 4,880 aborts | 0 |
| `ATOMIC`, `CURRENT`, `ORDERED` | 3,064 snapshots, including those of 6 backups; 3,024 for `ORDERED` | 0 |
| `EXACTLY_ONCE`, `DUPLICATE`, `LATE_REPEAT` | 2,147, 1,568 and 702 | 0 |
| `DECLINE`, `NO_DIRTY_READ` | 1,350 and 1,925 | 0 |
| `COUNTER`, `REGISTER`, `STRIPED`, `MIRRORED` | 4,567, 4,636, 12,815 and 115 | 0 |
| `RESEND`, `MISMATCH` | 2,807 and 908 | 0 |
| `BREAK_TIME` | 1,291 rings; p50 174 ms, p99 1.59 s. Seven took 2 to 3.9 s, while reads of their keys failed or were slow. | 0 |
| `TRUE_CYCLE`, `ONE_VICTIM`, `NO_FALSE_DEADLOCK` | 1,358 victims, 1,313 rings, 13,022 attempts | 0 |
| `LOCK_TIMEOUT` | 1,572 | **1**; 0 under the corrected rule |
| `ERROR_CODE` | 39,687 | 0 |
| `NOT_EXPIRED`, `EXPIRED`, `STAYS_EXPIRED` | 3,945, 1,018 and 3,127 | 0 |
| `RECOVERED` | 1,198 final reads | 0 |
| Settlement check: the feed, replies and restores | 58,655 commits, 88,756 requests, 3 restores | 0 |
| Its `DECLINE`, `OUTCOME`, `DIGEST`, `ROLLBACK`, `BACKLOG` | 727, 3,638, 188, 63 and 13 | 0 |
| History check | 37,792 attempts | 0 |
| Benchmark audits | 889,959 Java and 646,267 RESP payments | 0 |

**The independent check's verdict was `FAIL` under the earlier `LOCK_TIMEOUT` rule, and every other check's `PASS`.** The same record passes the [corrected rule](test-changes.md#the-lock_timeout-rule-after-bffeb33); the run was not repeated. A plain `MSET` got `LOCK_TIMEOUT` 1.68 s after the preceding `MSET` of the same keys got `OUTCOME_UNKNOWN`. Neither was applied. A plain command's documented wait is 1.3 s, but the earlier rule required 10 s in this case.

All four splits succeeded, no server exited by itself, and the cluster ended healthy. [The journal](promise-check.md#nine-machines) also has the runs of earlier commits.

### The fleet check's method

It first measures unused clusters of 9 and 24 servers. Then it loads a cluster of 3 for 600 s with the independent check, `probekv check`, the benchmark at 500 payments a second, and 20 payments a second on private keys. Servers have one loop, 2 ms between zones, a rebuild delay of 20 s and no optimizing compiler. The schedule and seed are fixed; most targets depend on the placement at that moment.

| From second | Phase |
|---|---|
| 5 | `drain` and `remove` on three servers |
| 12 | 15 servers join, each through one random seed. The placement leader is killed and restarted. |
| 143 | Three shards with one leader each get up to 400 adds a second for 45 s. |
| 192 | A drain, which is repeated and cancelled |
| 207 | The placement leader is removed, emptied and joins again. |
| 235 | The server with the most replicas is killed, and removed after 45 s. |
| 287 | A pause of 12 s |
| 305 | An empty disk; then SIGTERM and an old disk |
| 340 | One-way partition of a zone for 7 s |
| 360 | Partition of the placement leader's zone for 30 s |
| 408 | A zone is killed, and half of it stays down for 30 s. |
| 485 | Two placement replicas are killed. Meanwhile a third server loses its disk, and a new one starts. |
| 555 | All servers are killed and restarted. |

The rules of the independent check apply throughout. checks/fleet/rules.py lists 23 more, with these limits:

| Rules | Limit |
|---|---|
| `AVAILABLE`, `PLACEMENT_DOWN` | Every private payment commits within 5 s if its coordinator has no fault and its shards have majorities. |
| `THROUGHPUT` | In every 5 s with all majorities, commits are 90% of the benchmark's arrivals, which is about 96% of its payments. |
| Those three | Not applied for 5 s after a server's fault starts or ends, or 10 s for a zone or more. Joins, splits, drains and removals get no exemption. |
| `GROWTH` | 72 shards 130 s after the first join |
| `REBUILD` | No move within 18 s of the kill, and none left after 45 s |
| `ZONE_LOSS` | At most 6 repair moves, and at most 3 replicas leave the absent servers. |
| `IDLE_*`, `CONNECTIONS` | The median at 24 servers is within 1.25 times that at 9. After growth to 18 it is within 1.5 times, except for connections, which stay open once used. |

A kill loses no unsynced writes, and a partition drops messages inside the sender. [The journal](promise-check.md#fleet-check) has the results, and the planted bugs that the rules detect.
