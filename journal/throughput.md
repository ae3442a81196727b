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

The [estimate](main-job-and-target.md) was 45 to 60 µs. A saturated cluster takes 76 µs. Of the
loops' time, 19% is in the kernel, 13% in RocksDB reads, 11% in the version cache and 7% in encoding;
the rest is flat. Two loops a server saturate near 120,000/s.

## What remains

- 3 s trials pass at 100,000/s, but 20 s confirmations on a larger database only at 52,000 to 81,000/s.
  RocksDB reads on the loop are the largest part that could move to another thread.
- Every run had a latency spike near 1.7 million payments. The first guess was the cache's first
  eviction. That does deoptimize the commit path once, but the spike was the first compaction.
- With one of three servers down, four loops remain, and they saturate near 60,000/s on the busy machine.
- `ContentionAdmission.onLockFreed` scans a whole queue at each handover: 1.3% of the loops' time with
  5,000 waiters.

## Bugs found

- `hot-counter`'s sweeps waited 7 to 16 s. A paced first lock got a permit only when its key was free,
  and a key with constant adds never is. They now take 7 ms.
