# The first minute on cold data

## Problem

On 400 servers with 2 billion keys, p99 was 166 ms in the first 30 s, 124 ms in the next 25, and then 88 ms.
The suspects were the compaction after the bulk load, cache misses and JIT compilation.

## Method

Three servers each had two cores, a 2 GiB heap and all of 15 million keys. One generator offered 1,125 payments/s, the
fleet's rate per server. In all runs but the first, two processes per server used about 70% of a core in bursts of 150 µs,
as the fleet's tunnels do. The files were in the page cache, so a slow disk is not covered. Each figure is from one run.

Separate runs were too noisy: other work on the machine moved a warm server's p99 between 5 and 20 ms. The comparison
below therefore kept the data in tmpfs, and changed the scheduling of one kind of thread every second within a run.

## Findings

The first run reproduced the ratio: p99 was 11.7 ms in the 15 s ramp after the load, against 6.4 ms for a new generator on warm servers.

| Work | CPU of a server | Duration |
|---|---|---|
| Compaction of the load's 1.76 GB of debt | 30 to 65% of a core, at nice 19 | 40 to 60 s after the load, also when idle |
| C2 compilation | 15 to 20% of a core, at normal priority | The first 20 s of payments; the load does not compile their code |
| Cache misses, 200 to 650 a second | 3 to 6% of a core | Minutes |

Cells are p50/p90/p99 in ms. *Elsewhere* moves the threads to other CPUs, which bounds the gain of any scheduling.

| Threads | Seconds | As they are | Lower priority | Elsewhere |
|---|---|---|---|---|
| Compilers, with 0.9 million keys | 3 to 18 | 2.0/4.6/15.7 | 1.9/3.3/6.7 at nice 19 | 1.7/2.5/5.2 |
| | 18 to 39 | 1.7/2.4/5.0 | 1.7/2.4/4.8 | 1.6/2.3/3.2 |
| Compaction, with the compilers elsewhere | 3 to 18 | 2.8/6.2/13.7 | 2.3/4.1/8.7 with `SCHED_IDLE` | 2.5/5.5/24.4 |
| | 18 to 42 | 2.1/4.6/9.9 | 2.0/3.7/11.1 | 2.0/3.9/9.3 |
| | 48 to 60 | 1.9/3.3/5.7 | 1.7/2.6/4.9 | 1.8/2.5/3.6 |

- **Compilation is the larger part.** It nearly doubles p90 while it lasts. A cell has only about 50 samples above its p99, so p90 is the firmer figure.
- **Compaction adds under 1 ms to p90.** Its p99 of the first 42 s is noise: it is no better without compaction.
- **Cache misses did not show.** With 400 a second and no compaction, p99 was 5.4 and 5.7 ms; in the first run, with a warm cache, it was 5.0.
- **Wrong guess: the fleet's caches were cold.** That run used `--skip-load`, which first reads every balance. Here that cut the
  misses from about 450 to 50 a second. Its generators were new processes, so their own compilation is a further cause. It also began from idle
  stripes after a collapse, which this test does not model.

## Options

None is adopted.

- **Compilers at nice 19** (`-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=19`). The table's gain was measured with `setpriority`, not with these options.
  A saturated server might then never compile its hot code, and stay saturated. That must be tested first.
- **Compaction with `SCHED_IDLE`** gains 0.7 to 2 ms of p90, but the server has no call for it: it would need native code or a helper program.
- **Slower compaction** was not tried. It would move the load's debt out of idle time and into the payments.

# Accounts far beyond the caches

## Problem

[Two comparisons](../measurements/one-machine-runs.md) with `c272b4d` showed a higher p99 at 30,000/s since `10da494`, and a 22% longer run since `54985dd`.

## Method

The same 4 million customers, `cache-mb=16`, `storage-memory-mb=64` and 0.5 ms reads. Three servers with two loops each shared
8 virtual CPUs of an Intel Xeon, and the generator had 2. Other work kept the 32-CPU machine at a load average of 20 to 48, so latencies
vary by a factor of four between equal runs. Builds alternated, and each variant is `3c7f0d9` with only the named changes.
A p99 is the mean of four one-second p99s. These runs stopped before their audit; one more run with both changes passed it.

## The longer run: a refused bulk load

A shard refuses bulk writes when its unwritten changes reach 16 MiB or span half of the cache. Only the first limit started an early
checkpoint, so with a small cache the load waited for the periodic one while the store was idle. `c0ec7dc` copies small values forward,
which turns the ring up to twice as fast, and so exposed it. Now a bulk write starts a checkpoint halfway to either limit.

| Build, with three loops | Load, s |
|---|---|
| `10da494` | 14.1, 13.7, 11.8 |
| `3c7f0d9` | 29.9, 20.8, 25.5 |
| Without `c0ec7dc`'s credit for small values | 10.1, 11.6, 12.5 |
| **With the credit and the early checkpoint** | 9.8, 8.5, 8.7 |

The first version checked the cache's limit on every tick, whatever the writes. It loaded in 7.1 s (one run), but added checkpoints to plain
payments for no clear gain, and `SlowServerTest` failed with `QUARTER_CPU`. **That verdict is marginal without the change too**:
it took over 10 s in 2 of 16 seeds, and in 4 of 16 with that version. In all of them the server had shed three of its four leaderships within 4 s.

## The higher p99: probably recompilation

`--warmup-seconds 8 --rate 7000:4,14000:4,28000:4` reproduced it. An overload of 8 s before the measured steps removed it.

| | `c272b4d` | `3c7f0d9` |
|---|---|---|
| p99 at 14,000/s, ms | 99, 94, 64, 82 | 323, 201, 107, 91 |
| Committed/s of 28,000 | 24,643, 25,155, 25,642, 26,818 | 21,660, 21,204, 20,644, 22,750 |
| C2 compilers in those two steps, % of a core | 51, 42, 53, 47 | 82, 89, 73, 71 |
| After an overload: p99 at 14,000/s, ms | 65, 208, 548, 213 | 51, 109, 207, 94 |
| After an overload: committed/s of 28,000 | 24,536, 24,018, 24,908, 23,531 | 27,612, 21,650, 21,873, 26,244 |

The newer build compiles more when queues first form, and the CPUs have no slack for that. The compiled methods were not identified, and
the earlier overload also gives compaction more time, so this is not a proof. In three later pairs on a busier machine, the compilers'
gap remained, but the first step's p99 did not differ: 132, 124 and 238 ms against 80, 138 and 218 ms. Nothing was changed for it.

## Wake-ups of read threads

At 14,000/s the loops waited for a CPU about as long as they ran. Each cache miss woke one read thread from its loop. Now one thread is woken at
a time and wakes the next, and a thread that finishes a read takes a queued one. The last three rows follow an overload.

| | `3c7f0d9` | Early checkpoint | **And one wake-up at a time** |
|---|---|---|---|
| p99 in the first step at 14,000/s, ms | 80, 138, 218 | 868, 192, 727 | 105, 101, 147 |
| p99 at 14,000/s, ms | 109, 207, 94 | 147, 103, 178 | 67, 85, 85 |
| Committed/s of 28,000 | 21,650, 21,873, 26,244 | 23,367, 23,869, 23,604 | 27,064, 24,828, 26,614 |
| Read threads' CPU per read, µs | 131, 132, 119 | 117, 118, 114 | 98, 110, 94 |

The wake-ups alone gain 4 to 16% of throughput. The early checkpoint alone made the first step worse, although payments never start one.
Its shorter load probably leaves more compaction and compilation to that step. `10da494` may have had the same effect.

Ordinary `payments` hardly runs either change. At 70,000/s offered it committed 70,005, 69,817 and 69,653/s at 97, 92 and 94 µs before, and 69,866, 68,307
and 67,834/s at 90, 100 and 97 µs after. At 28,000/s, p99 was 19, 29 and 19 ms before, and 40, 59 and 20 ms after. All audits passed.

## Roofline

A payment needs 1.0 reads over all replicas. Six loops with 64 reads of 0.5 ms each allow 768,000/s, so the disk is not the limit. CPU is: a cached payment takes 95 µs,
and a read adds 100 µs on its thread and about 20 µs for the loop's lookup in RocksDB's memory. Eight CPUs therefore allow 37,000/s, against 84,000/s cached.
RocksDB's `Get` was 42% of a read thread's profile; most of the rest was sleeping, waking and the library that adds the delay.

**The goal of half the cached rate within the SLO is missed**: saturated throughput is at most 39% of the cached one, and 14,000/s misses the SLO here.
It needs reads without a thread each, such as io_uring, which was not tried.

- Wrong guess: the bulk pauses. They remain, and the load is faster than before them.
- `slow_disk.c` also delays each 8 KiB read of a compaction, which a real disk would read ahead. Compactions therefore run at 6 MB/s and overlap every step.
