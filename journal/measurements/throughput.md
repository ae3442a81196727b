# Throughput on one machine

## Problem

Early single runs on a busy machine, with two loops, G1 and turn pacing up to 1 ms: p50 8.7 ms at
40,000 payments/s, and the SLO missed at 60,000/s. CPU was not the limit. Group transfers hold up to
five of 200 wallets for several round trips, so the latency of a hop binds first. Without pacing and
group transfers, and with ParallelGC, huge pages and pre-touch, 70,000/s had p99 16 ms, and 90,000/s
took 92 µs with p99 137 ms.

## Changes

Single runs. Equal settings vary by a third, so only large differences count.

| Change | Own effect | Kept |
|---|---|---|
| No turn pacing | Three loops at 70,000/s, against 300 µs pacing: p50 3.0 ms instead of 5.1, but 144 µs instead of 119. At 104,000/s, 120 µs pacing saves only 5 µs, since a busy loop batches anyway. | Yes; `--max-turn-interval-us` turns it on |
| The client connects to its first shard's loop | p50 3.2 ms instead of 3.6 at 30,000/s, 4.4 instead of 4.0 at 60,000/s: no measurable gain. A large one was expected. | Yes |
| A loop forwards other loops' input before its own work | Checkout p99 91 ms instead of 505 in a run that ends saturated; worse at 60,000/s. Not proven. | Yes |
| G1 with tenuring threshold 1, a fixed young generation and marking from 60% | Pauses of 10 to 30 ms became 2 to 6 ms. The cache had kept marking and mixed collections running. The flags were not measured apart. | Yes |
| Pre-touched heap | p99 at 40,000/s 10 ms instead of 59; the generator also got two more CPUs. | Only for fixed heaps and the generator |
| Huge pages; a 768 MiB cache instead of 512; formatting counters without a `String` | Not measured alone. | Yes |
| Timeouts are checked only for old transactions, and less often if there are thousands | The scan took 12% of CPU in a pile-up; it takes 2% of the loops with 5,000 waiters. | Yes |
| A snapshot read waits for one writer at a time | `hot-counter` at 50,000/s went from no commits to p99 30 ms (the G1 flags changed too). Each read had registered with thousands of prepared adds. | Yes |
| Compaction threads at low priority | Not enough: a loop still waited for a CPU 17% of the time, against 3% without compaction. | Yes |
| Rate limit on flushes and compactions | Replicas compact at the same moment. Goodput on 10 CPUs then fell to 52,000/s for 3 s; now to about 72,000/s, for longer. | Yes |
| Three loops on four CPUs | 104,000/s at 102 µs and p99 42 ms, against 74 µs and 17 ms with two. Recovers faster from a pause, but not from a restart. | No; `--loops` |
| ParallelGC | Far better than untuned G1, no better than tuned G1, and it needs full collections. | No |

## Distance from the roofline

The [estimate](../decisions/main-job-and-target.md) was 45 to 60 µs. A saturated cluster takes 76 µs. Of the
loops' time, 19% is in the kernel, 13% in RocksDB reads, 11% in the version cache and 7% in encoding;
the rest is flat. Two loops a server saturate near 120,000/s.

## What remained after the first round

- 3 s trials pass at 100,000/s, but 20 s confirmations on a larger database only at 52,000 to 81,000/s.
  RocksDB reads on the loop are the largest part that could move to another thread.
- Every run had a latency spike near 1.7 million payments. The first guess was the cache's first
  eviction. That does deoptimize the commit path once, but the spike was the first compaction.
- With one of three servers down, four loops remain, and they saturate near 60,000/s on the busy machine.
- `ContentionAdmission.onLockFreed` scans a whole queue at each handover: 1.3% of the loops' time with
  5,000 waiters.

## Second round

The saturated loops were profiled on the busy machine. Rates there vary by more than any one change gains, so a
change's own gain is its share of the loops' samples, from one profile each.

| Change | Own effect | Kept |
|---|---|---|
| One Bloom filter over all keys, with a key's bits in one word | With the next row, RocksDB reads fell from 12.5% of the loops' time to 5%. They were not profiled apart; RocksDB's filter probes had taken 2.5%, and its memtable lookups 1.2%. | Yes |
| Reused keys are copied forward four times instead of being evicted | The ring held about 1.4 million payments, so by calculation a quarter of the balances had been evicted by their next use. Block reads had taken 3.8%. | Yes |
| Prefetch the cache's hash chains for the keys of a request, or of a log entry's prepares | None: lookups took 8.8% and the prefetch 3.2%, against 10%. The lines were presumably gone when the outcome arrived. | Replaced |
| Prefetch whole chains when the outcomes arrive | Applying writes fell from 19% to 12%, and the prefetch rose from 3% to 6%. | Yes |
| C2 without uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | Meant to avoid recompilation at each load step. With a server down, p50 was 15 ms instead of 4. | No |
| Three loops | 108 µs instead of 86 at 90,000/s, at a similar latency | No |
| Turn pacing of up to 250 µs, from 75% utilization | 92 µs instead of 98 at 75,000/s, but p99 328 ms instead of 38 at 102,000/s | No |
| ParallelGC again | 97 µs at 90,000/s, the same as G1 | No |
| A 64 MiB young generation, to stay in the CPU's cache | Collapse. The generator had the flag too, so this says little about the servers. | No |
| JDK 25 | The same CPU at 90,000/s, and p99 24 ms instead of 88 | Supported |

`e6feb9a` against `83102c1` (the first three rows, and 12 shards instead of 6), alternately on the idle machine at
150,000/s offered: 84,783, 107,620 and 112,733/s against 83,854, 110,014 and 128,169/s. The virtual CPUs waited for the
host for 156 and 279 s in the first pair, and for 31 and 8 s in the last. The last pair took 73 and 69 µs.

The roofline of 45 to 60 µs is not reached. The profile is now flat, and its top entries are first accesses to objects
that are a few milliseconds old. A payment allocates about 20 KB over three servers, so a loop passes through its 1 MiB
L2 cache in 3 ms. The next step would be to keep prepares encoded until their outcome. The kernel takes 12 to 18%, and
the store's writer, flushes, compactions and log syncs together nearly half as much CPU as the loops.

### A search without a result

A rehearsal of `bin/bench-suite payments` on `255271d` missed all five confirmations, the last at 44,831/s with p99
288 ms. The virtual CPUs waited 52 s for the host in those five minutes. Only the last trial's output was kept, so the
cause is unknown. The same search on the busy machine then confirmed 85,409/s at 98 µs. The rehearsal's other
results were 86,930/s for `uniform` and 10,222/s for `locking`, against PostgreSQL's 6,608, 16,763 and 3,763/s.

## Bugs found

- `hot-counter`'s sweeps waited 7 to 16 s. A paced first lock got a permit only when its key was free,
  and a key with constant adds never is. They now take 7 ms.
