# `payments-production` first sustains a rate, and `payments` holds 140,000 a second in one run of four

These runs follow [the fix of the late stall](../bugs/late-stall.md). Three servers had 12 vCPUs of an otherwise idle 32-vCPU AMD EPYC VM and one virtual disk, and the
generator 16 others. `d019e2ef` ran under the generator of `d6bd23d2`. Every run is listed, and **every audit passed**. *Wait* is the time for which all vCPUs waited for the host.

```sh
bin/bench-suite sustained -- --rate 140000 --client-threads 4 --shards 6 --heap-mb 2048
bin/bench-suite sustained-production -- --rate 80000 --client-threads 4 --shards 6 --heap-mb 2048 --loops 3
# For d019e2ef, append: --loops 3 --server-launcher OLD/bin/probekv
```

## `payments` at 140,000/s

The new builds had six loops. The first row is from an earlier VM; the others alternated in this order. A starred wait also covers that round's production run.

| Servers | Result | p99 of each minute, ms | Failed | CPU, µs | Wait, s | Seed |
|---|---|---|---|---|---|---|
| `fd9fde1f` with [the trace](../experiments/stall-trace.patch) | Sustained | 28.1, 41.3, 33.4, 29.3, 25.3 | 0 | 76 | 5.2 | Not recorded |
| `d019e2ef` | **Missed** after 1 s | **154** | 4,381 | 75 | 0.6* | 563635057 |
| `d6bd23d2` | **Missed** after 190 s; generator limited | 18.4, 22.0, 26.5, **547** | 101,298 | 75 | 38.3 | 2132089642 |
| `d019e2ef` | **Missed** after 1 s; generator limited | **469** | 69,836 | 85 | 405* | 1541475872 |
| `d6bd23d2` | **Missed** after 1 s; generator limited | **166** | 32,367 | 69 | 194 | 1890131367 |
| `d019e2ef` | **Missed** after 1 s | **114** | 9,911 | 78 | 109* | 283174487 |
| `d6bd23d2` | **Missed** after 25 s | **118** | 1,537 | 75 | 1.3 | 323177485 |

## `payments-production`

All had three loops. The builds did not alternate: the runs of `d019e2ef` in the first VM did not start, because of a wrong option, and these are from the VM above.

| Servers | Offered/s | Result | p99 of each minute, ms | Failed | CPU, µs | Feed lag, ms | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|
| `1479edfc` | 80,000 | Sustained | 33.0, 15.6, 42.9, 38.0, 23.9 | 0 | 119 | 285 | 1.5 | 1377731270 |
| `1479edfc` | 80,000 | **Missed** after 126 s | 33.4, 21.9, **145** | 0 | 115 | 382 | 0.9 | 129327498 |
| `1479edfc` | 70,000 | Sustained | 33.7, 11.8, 10.7, 14.2, 14.3 | 0 | 130 | 282 | 2.5 | 2142887781 |
| `d019e2ef` | 80,000 | **Missed** after 11 s | **95** | 612 | 135 | 234 | 0.6* | 1697023077 |
| `d019e2ef` | 80,000 | **Missed** after 1 s | **146** | 6,312 | 119 | 278 | 405* | 1092516209 |
| `d019e2ef` | 80,000 | **Missed** after 9 s | **420** | 5,606 | 127 | 755 | 109* | 1874541185 |

## Findings

- **No rate was sustained in three runs of three.** Production held 80,000/s once in two runs and 70,000/s in its only one. Before, it had missed 60,000/s three times.
- **Slow syncs are shorter, but not gone.** Each production run logged one or two of 103 to 117 ms, and one of them fell into the miss.
- **`payments` has a second cause of misses, which is unknown.** During the misses at 190 and 25 s, no server logged a sync or turn of 100 ms. The first had a late generator and a busy host.
  The second had neither. Many shorter syncs, or a queue of transactions that feeds itself, would both look like this. A run at 130,000/s also missed at 187 s, so a timer is a candidate for the first.
- In every untraced run of the new builds, several loops logged turns of 110 to 480 ms in the cluster's first seconds.
