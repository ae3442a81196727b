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
