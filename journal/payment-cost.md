# The CPU cost of a payment

## Problem

Striped counters cut the messages of a payment from 5.0 to 1.7, but three servers on 12 cores still saturated at the rate
of `eea03ff`.

## Inlining limits

On 48 two-core servers, the limits in `jvm.options` cut the C2 compiler from 34% to 5% of a core, and a payment from 930
to 790 µs. On 12 cores, at 90,000/s offered from 10 s after the start, the default limits committed 77,346/s at 133 µs,
and similar limits 89,635/s at 95 µs. These are single runs.

All further figures are single runs of three servers on 12 virtual CPUs, with steps of 4 to 18 s. † marks a run whose
virtual CPUs together waited over 15 s for the host.

## What binds the SLO

Group transfers are 1% of the payments and lock up to five of 200 wallets, so about 30 can run at once. Their rate is that
number over their latency. Once a checkout's median passes about 7 ms they queue, and then fail, although CPU is left.

| Change | Its own effect | Kept |
|---|---|---|
| No packet gap | At 110,000/s, p50 5.0 ms instead of 20.6, and no failure instead of 11,041. The gap was derived from round trips that busy loops and fsync had lengthened, and then lengthened them further. | Below 10 servers. That limit is a guess: only three were measured. |
| Three loops on four CPUs | With the gap and 170,000/s offered, 157,511/s instead of 126,733; `eea03ff` committed at most 115,930/s. At 95,000/s a payment takes 107 µs instead of 87. | Yes |
| Nine shards instead of 18 | 1.4 messages instead of 1.9, and p50 6.3 ms instead of 8.9 at 150,000/s. Saturated†, 143,158/s instead of 120,079. A failure now doubles the leaderships of some loops, which was not timed. | Yes |
| Four loops | The SLO was missed at 110,000/s | No |
| Six client threads instead of three | p50 7.1 ms instead of 4.9 at 130,000/s, because the servers get smaller batches | No |
| Checkpoints every 3 s | The store's writer took 1.04 cores instead of 1.28, or 2% of all CPU. Latency was no better, and dirty bytes approach the limit for bulk writes. | No |
| Nice 10 for the store's writer, flushes and C2 | 164,892/s instead of 157,511, which is within the noise. It could starve the store. | No |
| No loop unrolling or strip mining in C2 | None | No |
| ParallelGC† | None | No |
| Permits for a blocked share of 0.3 instead of 0.18† | Not measurable on that host | No |
| `HashMap` for stripe hints and usage | Comparing keys during open addressing had been 1.5% of a profile. Not timed. | Yes |

With three loops and no gap, two runs of four met the SLO at 130,000/s, with 86 µs a payment. None met it at 150,000/s.

## Distance from the roofline

**The goal of 50 µs is missed:** a saturated cluster takes 70 to 77 µs. At 130,000/s the loops take 49 µs in user space and 15
in the kernel, the store's writer 9, flushes and compactions 5, log syncs 3.5 and store reads 2. A payment allocates about 15 KB,
and no site more than 9% of that. The largest entry in the loops is the version cache's misses in the CPU's cache, at 8% of all CPU.

Latency rises for a few seconds near 1.3 million payments. The cache first evicts then, and loaded balances that were never
used must be read from the store.

## Other workloads

One pair of runs each, against `eea03ff`:

| Workload | `eea03ff` | Now |
|---|---|---|
| `payments-uniform`, 140,000/s offered | 85,593/s at 105 µs | 105,570/s at 108 µs |
| `payments-uniform`, p99 at 80,000/s | 61 ms, 25,754 failed | 287 ms, 493 failed |
| `payments-locking`, 13,000/s offered | p50 2.7 ms, p99 113 ms | p50 3.9 ms, p99 4,850 ms |

Two further pairs of `payments-locking` with two and three loops both met the SLO at 11,000/s and missed it at 13,000/s.
Three loops took a fifth more CPU. The [final searches](../docs/performance.md#one-machine) found `payments-uniform` slower
than on `eea03ff`. Its counters are too cold for stripes, so it keeps 4 messages a payment; the cause of the loss was not isolated.
