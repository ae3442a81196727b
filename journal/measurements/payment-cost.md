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
Three loops took a fifth more CPU. The [final searches](../../docs/performance.md#one-machine) found `payments-uniform` slower
than on `eea03ff`. Its counters are too cold for stripes, so it keeps 4 messages a payment; the cause of the loss was not isolated.

## Second round: misses in the CPU's cache

The goal was again 50 µs, and 200,000 payments/s on 12 cores. **It is missed: a payment costs about 9% less.**

### Method

Other work shared the machine, and the loops of one build took 49 to 76 µs a payment from one minute to the next. So two
clusters ran side by side, each with three one-loop servers on four CPUs, a generator on two, and
`--rate 1000:23 --closed-loop-clients 400`. CPU time is per thread, over the last 12 s. One set of CPUs was 3 to 6% slower, so
repeated pairs exchanged them. These small clusters spend more on syncs and compilation than a large one, and have no
hand-offs between loops. Every audit passed.

### Profile and roofline

A saturated cluster with two loops a server, 13 to 21 s after its start, in percent of all samples:

| Part | Share | Largest parts |
|---|---|---|
| Shard leaders | 24 | Locks 6, version cache about 6 |
| Coordinators, with clients' requests | 14 | None above 1 |
| Followers | 10 | Decoding 1.5, prefetching 1.7 |
| Encoding, sockets and timers | 16 | Encoding 3, system calls 4 |
| The store's writer | 15 | Memtable 9 |
| Flushes, log syncs | 3, 5 | Compaction adds about 6 later |
| Compilers, collector | 10, 2 | |

Nearly every frequently sampled instruction follows a load from an object, a hash table or the version cache. The loops are
bound by memory latency, which other tenants change. That corrects three guesses:

- Followers that cost nothing would save 10%, and not a large factor.
- No copy between the socket and the log is above 1%, so one pass would gain little. It was not built.
- No site has more than 9% of the allocated bytes, and collections take under 1% unless requests pile up.

On the otherwise idle machine, the store and the log take 20 µs and the kernel's part of the loops 15. A total of 50 would leave
15 µs for what takes 49 today. That needs transactions, locks and prepares in flat arrays instead of object graphs, and a store
that takes a checkpoint without a skip list. Neither was attempted.

### Each change

Figures are µs a payment, before and after, in one pair unless two are given.

| Change | Its own effect | Kept |
|---|---|---|
| Leaders prefetch the versions of a whole batch of messages, and of their own log entry | Loops 52.0 to 46.7. That build also lacked the memtable's Bloom filter. | Yes |
| A follower applies at most every 8 ms | Loops 39.0 to 35.7, and 36.6 to 36.0 | Yes |
| A checkpoint uses a counting sort, and loads versions and key filter words in groups | Writer 9.1 to 7.5 | Yes |
| A 2 KiB Bloom filter before the maps of striped and congested keys | Loops 37.0 to 36.7, and 45.2 to 42.2 | Yes |
| Values of up to 16 bytes are copied forward twice, even if written once | Store reads 1.6 to 0.0 around the first eviction. Keys that are never used again cost two copies, and take space from reused ones; that was not timed. | Yes |
| Reordered writes are compared without a map | 0.7% of a profile and 3% of the allocated bytes. Not timed. | Yes |
| A prefetch stops at its key | Not timed alone | Yes |
| 32 MiB memtables, and 12 files in level 0 ([patch](../experiments/payment-cost-memtables.patch), `-Dwb=4`) | Writer 10.0 to 7.1 and 13.1 to 9.2, but flushes and compactions 6.2 to 7.9 and 4.1 to 5.3, and store reads 1.4 to 2.6 | No |
| No Bloom filter in the memtable (the same patch, `-Dnobloom=true`) | Saves 1.5% of a profile in the writer, and costs 1.6% on the loops while keys are uncached | No |
| Huge pages for memtables ([patch](../experiments/payment-cost-arena.patch), `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | Writer 11.7 to 12.9 | No |
| `-XX:AllocatePrefetchInstr=3` | Loops 56.3 to 57.1, and 58.1 to 57.9. The default non-temporal prefetch was suspected of evicting new objects early. | No |
| `-XX:UseAVX=2` | Loops 49.1 to 51.9 | No |
| ParallelGC | Loops 58.1 to 56.3, and 52.2 to 48.3. Its full collections could outlast the election timeout on a large heap. | No |
| A 24 MiB young generation | Loops 43.2 to 50.3, collector 0.2 to 3.0 | No |
| Inlining limits of 12, 200 and 1,500, after 30 s | Loops 52.7 to 55.4. With the JVM's defaults, the compilers still took half of all CPU after 20 s. | No |
| JDK 25 | Loops 51.8 to 53.8 | Supported |
| Each loop pinned to a CPU, from outside | Loops 57.7 to 54.3. A server does not know which CPUs are its own. | No |

JDK 17's one-element cache for interface checks was suspected of the cost of further loops. With three loops, the instructions
of those checks had about 2% of the loops' samples. The default loop count was not measured again.

### Together

`00d2422` against all kept changes, on a fully loaded machine. The gain is less than the sum of the rows above.

| Workload | Committed/s before | After | Mean CPU, µs | Of that, loops | Writer |
|---|---|---|---|---|---|
| `payments` | 24,721, 21,799, 25,998, 28,097 | 25,095, 25,653, 26,694, 31,873 | 121 to 110 | 72 to 65 | 14.5 to 12.2 |
| `payments-uniform` | 24,549, 22,441 | 23,139, 24,847 | 136 to 127 | 79 to 74 | 25.7 to 22.1 |
| `payments-one-shot` | 20,940, 21,103 | 26,725, 22,767 | 147 to 128 | 77 to 69 | 22.2 to 19.6 |
| `payments-locking`, 60 clients | 1,559, 3,118 | 1,535, 3,216 | Unchanged | | |

Four alternating runs with two loops on nine CPUs show only the noise: 59,082/s and 38,640/s before, 40,546/s and 61,872/s after.
