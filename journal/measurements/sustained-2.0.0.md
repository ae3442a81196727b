# Sustained rates of release 2.0.0, and what ends them

Three servers had 12 vCPUs of an otherwise idle 32-vCPU AMD EPYC VM and one virtual disk, and the generator 16 others. All clusters had six shards, and `d019e2ef` ran under the
newer build's generator. Every run is listed in order, and every audit passed. *Wait* is the time for which the vCPUs waited for the host.

## Finding the rates

[sample-stalls.py](../experiments/sample-stalls.py) samples the disk and each thread twice a second, and logs safepoints to memory. The servers are unchanged. The new build continued after a miss.

```sh
CONTINUE_AFTER_MISS=1 journal/experiments/sample-stalls.py 140000 5 --client-threads 4 --loops 3 --shards 6
```

| VM | Servers, loops | Workload, offered/s | Result | p99 of each minute, ms | Failed | CPU, µs | Idle cores | Written, MB/s | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `5931ab18`, 6 | `payments`, 140,000 | Sustained | 19.0, 25.1, 25.6, 42.6, 27.8 | 0 | 76 | 1.2 | 305 | 1.8 | 1184342068 |
| 1 | `d019e2ef`, 3 | `payments`, 100,000 | **Missed** after 92 s | 20.7, **172** | 0 | 98 | 2.0 | 304 | 1.4 | 72969274 |
| 1 | `5931ab18`, 3 | `payments`, 140,000 | Sustained | 14.6, 17.2, 12.0, 13.3, 15.1 | 0 | 67 | 2.4 | 325 | 2.9 | 1349054432 |
| 2 | `5931ab18`, 3 | `payments`, 170,000 | **Missed** | **60.6**, 32.3, 45.2, 36.7, **229** | 5,943 | 58 | 1.9 | 371 | 3.4 | 2026586656 |
| 2 | `d019e2ef`, 3 | `payments`, 90,000 | **Missed** after 131 s | 13.9, 15.1, **98** | 0 | 105 | 2.3 | 294 | 0.8 | 1324832363 |
| 2 | `5931ab18`, 3 | Production, 90,000 | **Missed** | 23.2, 20.7, **50.1**, 29.5, **78** | 0 | 104 | 2.4 | 358 | 1.3 | 1218357525 |
| 2 | `d019e2ef`, 3 | Production, 50,000 | **Missed** after 57 s | **91** | 0 | 190 | 2.3 | 373 | 0.5 | 237390622 |

## The worst seconds

The *queue* is the mean number of writes that the disk has not completed. It is 1.4 to 1.9 over a whole run.

| Run, second | p99, ms | Written, MB/s | Queue | What else the samples show |
|---|---|---|---|---|
| 170,000, 284 to 288 | 129, 85, 426, 518, 659 | 443, then 383 | 4.2, then 1.2 | Syncs of 112 and 142 ms. The backlog then takes three seconds, while the compilers use 0.5 cores. |
| 170,000, 44 | 167 | 304 | 1.7 | Nothing: no pause over 12 ms, and 2.7 idle cores |
| 170,000, 112 | 103 | 390 | 1.9 | Merges on 1.2 cores |
| Production, 128, 268 and 277 | 116, 122, 150 | 435, 449, 442 | 6.0, 7.0, 6.9 | A merge, a run and the feed's flush at once. Syncs of 105 to 126 ms near the first and the last. |
| Production, 208 | 153 | 267 | 2.6 | Nothing: no pause over 16 ms |
| 140,000 with three loops, 57 and 77 | 80, 109 | 500, 487 | 3.5, 3.2 | A run; a merge |
| 140,000 with six loops, 234 | 99 | 393 | 1.5 | Merges on 1.7 cores, and 0.7 idle |
| `d019e2ef` at 100,000, 92; at 90,000, 131 | 598; 367 | 271; 298 | 0.6; 1.7 | Its loops fall from 6.8 to under 3 cores, with 54,000 to 60,000 page faults a second and busy readers. Both come after 12 to 15 million payments. |

**Most bad seconds have a queue at the one disk that the three replicas share,** once they write about 440 MB/s together. At 140,000 a second the backlog is gone in the next second. At 170,000 the leading loops have
too little spare time. Two seconds have no visible cause; a wait for the host or a queue for the wallets would not show in these samples.

- **The earlier misses at 187 and 190 s did not recur** in four runs. Those two runs had waited 27 and 38 s for the host, and these at most 3.4 s. No sample points to a timer, a marking cycle or `malloc_trim`.
  The longest safepoint of the new build took 42 ms, and was in no bad second.
- **Nothing was changed in storage.** Background writes already yield to slow syncs. Fewer bytes would help: a payment writes 2.3 KB over the three replicas, and 4.0 KB in production.
  The idle I/O class for merges was considered and not tried: the log nearly always has a write in flight, so `mq-deadline` might starve them.
- Between the load and the warm-up, loops logged one turn of 0.1 to 1.4 s. No payment runs then, and the cause was not examined.

## Bursts against PostgreSQL and the first version

```sh
bin/bench-suite postgres-payments payments -- --trial-seconds 2 --seconds 15   # probekv with --client-threads 5 --loops 3 --shards 6
taskset -c 16-31 bin/probekv bench --cpus 0-11 --search-from 30000 --trial-seconds 2 --seconds 15   # 6840f73
```

The three systems alternated in one VM. The time limits of the runs were too short: they ended each run of `6840f73` before its 15 s confirmation, and two of the three runs of `5931ab18` before their result.

| System | Payments/s | CPU, µs | p99, ms | Wait, s |
|---|---|---|---|---|
| `6840f73`, trials of 2 s without an audit | 38,905, 48,315, 50,454 | 100, 81, 73 | 21, 19, 22 | 0.2, 0.2, 0.1 |
| PostgreSQL 18.6 | 5,992, 6,415, 5,992 | 779, 816, 859 | 22, 37, 45 | 0.9, 1.5, 1.8, with the next row |
| `5931ab18` | No result, no result, 176,456 | 56 | 47 | |

## Other workloads, at `f20e17fa`

Steps of 3 s, with five client threads. Cells are committed/s and p99 in ms. The alternating runs of `d019e2ef` gave no result: `payments-one-shot` had not finished against its servers after 240 s, for a reason that was not examined.

| Wait, s | One-shot at 120,000 | 150,000 | 180,000 | 210,000 | 250,000 | Locking at 9,000 | 12,000 | 15,000 | 20,000 |
|---|---|---|---|---|---|---|---|---|---|
| 72 | 119,723; 71 | 149,205; 61 | 170,053; 340 | 171,312; 535 | 152,755; 444 | 9,063; 1,494 | 11,736; 3,029 | 14,325; 7,078 | 15,341; 8,155 |
| 160 | 119,415; 189 | 102,858; 452 | 115,897; 424 | 152,563; 391 | 167,460; 62 | 6,004; 3,521 | 8,059; 3,578 | 9,306; 3,076 | 15,059; 2,103 |
| 7.9 | 119,970; 13 | 149,940; 23 | 167,908; 370 | 149,251; 480 | 175,037; 363 | 9,082; 787 | 11,843; 1,529 | 14,208; 6,595 | 13,797; 7,234 |

Locking looked like a regression. But from 4,000/s up, `b38d9680` had a p99 of 6, 7, 5, 10 and 10 ms at 4,000 to 12,000/s, and `d019e2ef` 8, 11, 27, 506 and 1,623 ms, one run each.
A queue from the cold start at 9,000/s may explain the table; that was not tested.

## The frozen code, `b38d9680`

Each cluster ran five minutes at 140,000/s, then [the chart's steps](latency-by-rate.csv), then 84,000/s with a pause at its sixth second, a resume and a kill. The manual's commands show these parts separately.
`d019e2ef` alternated, with the steps alone, and missed 120,000 and 140,000/s in all three; its waits were 2.6, 0.3 and 0.3 s.

| Result | p99 of each minute, ms | Failed | CPU, µs | Worst seconds: p99 in ms, at second | Wait, s | Seed |
|---|---|---|---|---|---|---|
| **Missed** | **68.4, 67.0, 98.3, 243**, 29.4 | 2,334 | 69 | 449 at 205, 440 at 239, 410 at 208 | 13.9 | 914941638 |
| Sustained | 11.2, 13.0, 14.2, 15.5, 15.7 | 0 | 67 | 45 at 242 | 3.3 | 1806505685 |
| Sustained | 17.2, 12.2, 11.6, 15.0, 13.8 | 0 | 67 | 104 at 33 | 2.5 | 956371655 |

These runs were not sampled, so **the miss has no proven cause.** Its median was 5.2 to 6.1 ms in every minute, against 3.4 to 4.8, which fits a slower host or disk.
In that run, the second before the kill also had a p99 of 79 ms.

### `payments-production` at 70,000/s

```sh
bin/bench-suite sustained-production -- --rate 70000 --client-threads 5
```

| Result | p99 of each minute, ms | Highest p99.9, ms | Failed | CPU, µs | Feed lag, ms | Wait, s | Seed |
|---|---|---|---|---|---|---|---|
| Sustained | 17.8, 13.4, 23.7, 15.8, 20.5 | 77 | 0 | 135 | 269 | 9.8 | 1917036260 |
| Sustained | 12.3, 11.9, 31.7, 20.2, 17.5 | 228 | 0 | 132 | 432 | 4.4 | 729706034 |
| Sustained | 11.2, 12.2, 16.2, 29.7, 14.8 | 68 | 0 | 130 | 217 | 3.1 | 1845320920 |

**These runs have no baseline beside them.** One run of `d019e2ef` followed the first, and a timeout of 70 s ended it before its result.
The first run held with a wait of 9.8 s, so the 13.9 s of the missed `payments` run are weak evidence for its cause.
