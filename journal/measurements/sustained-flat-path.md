# The flat data path sustains 120,000 payments a second, half of the target

The targets were 240,000 payments a second for five minutes, and 85% of the plain rate for `payments-production`. **Both are missed.**
[The baseline](sustained-baseline.md) is 82,000 on `d019e2ef`.

The servers of `d019e2ef` and `43592df5` ran alternately on 12 vCPUs of one otherwise idle 32-vCPU AMD EPYC VM, under the generator and client of
`43592df5` on 16 others. Both had three loops a server and six shards. Every run is listed, **every audit passed**, and the generator was never a limit.

```sh
bin/bench-suite sustained -- --rate 120000 --client-threads 5
bin/bench-suite sustained-production -- --rate 70000 --client-threads 5
# For d019e2ef, append: --server-launcher OLD/bin/probekv --shards 6
```

Two things differ from the baseline for both builds: local clusters have six shards instead of nine, and `payments-production` uses `withInitialLocks`.
`--server-launcher` alone would leave the old build its own default of nine shards.

*Wait* is the time for which all vCPUs together waited for the host. A starred figure covers that build's first `payments` run and its
`payments-production` run together. The rows are in the order of the runs.

## `payments` at 120,000/s

| Servers | Result | p99 of each minute, ms | p99.9, ms | Failed | CPU, µs | Deadlocks | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|
| `d019e2ef` | **Missed** after 2 s | **94.1** | 166 | 827 group transfers | 87 | 10 | 7.4* | 573047036 |
| `43592df5` | Sustained | 14.7, 17.2, 21.8, 15.9, 14.5 | 26, 35, 44, 37, 34 | 0 | 77 | 466 | 15.7* | 40700812 |
| `d019e2ef` | **Missed** after 84 s | 23.6, **243.3** | 49, **489** | 3,274 checkouts, 433 transfers, 81 refunds | 83 | 128 | 0.6 | 712758487 |
| `43592df5` | Sustained | 15.8, 13.1, 13.4, 11.0, 15.8 | 36, 26, 22, 20, 36 | 0 | 76 | 446 | 1.8 | 1910484291 |
| `d019e2ef` | **Missed** after 84 s | 25.2, **157.6** | 62, 224 | 0 | 83 | 195 | 0.6 | 1774447514 |
| `43592df5` | Sustained | 15.0, 15.4, 13.5, 15.3, 16.0 | 41, 35, 23, 24, 35 | 0 | 76 | 413 | 1.8 | 567211555 |

The p50 of a minute was 3.3 to 4.2 ms on `43592df5`, and 5.9 and 6.0 ms in the two minutes that `d019e2ef` passed. Over each whole run of `43592df5`,
group transfers had a p99 of 29, 23 and 26 ms, and checkouts 16, 13 and 14 ms.

## `payments-production` at 70,000/s

| Servers | Result | p99 of each minute, ms | p99.9, ms | Failed | CPU, µs | Feed lag, ms | Deadlocks | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|---|
| `d019e2ef` | **Missed** after 15 s | **155.9** | 236 | 0 | 150 | 574 | 16 | 7.4* | 1960315458 |
| `43592df5` | **Missed** after 130 s | 13.0, 14.9, **226.3** | 26, 62, **264** | 0 | 129 | 553 | 49 | 15.7* | 561311142 |

## Exploratory runs

These chose the rates. They ran earlier, on `cdf5ebc6` or its parent `2c4b096b`, which have the same product code. Each had 30 s of warm-up, two steps
of 45 s and five client threads. Every audit passed.

| Workload | Offered/s | Result | p99 of each step, ms | CPU, µs | Wait, s | Seed |
|---|---|---|---|---|---|---|
| `payments` | 140,000 | **Missed** after 19 s | **98.6** | 67 | 4.2 | 1101825846 |
| | 120,000 | Met | 14.1, 17.4 | 77 | 0.9 | 800662373 |
| `payments` with 2,000 wallets | 180,000 | **Missed** after 1 s; generator limited | **496** | 55 | 0.2 | 1394897114 |
| | 150,000 | **Missed** after 65 s | 37.9, **84.9** | 63 | 0.5 | 2135440160 |
| `payments-production` | 90,000 | **Missed** after 7 s | **169** | 115 | 1.6 | 321786411 |
| | 70,000 | Met | 14.8, 22.5 | 131 | 0.9 | 826217440 |

## Findings

- **The step from 82,000 to 120,000 overstates the servers' own gain.** With six shards and the new generator, `d019e2ef` met the SLO at 120,000/s for
  a whole minute in two of three runs, although its baseline had missed 90,000/s. Its highest sustained rate in this set-up was not searched.
  The effects of the shard count, the client and the machine were not separated.
- **At the same rate, server CPU per payment fell by 8%,** from 83 to 76 µs, and not from the baseline's 130 µs. Loops spend spare time on smaller
  batches, so a fixed rate can hide part of a gain.
- The clear gain is in latency and duration. Two of the old build's three misses came after exactly 84 s, which suggests a flush or compaction at a fixed
  volume of data; that was not isolated. The new build's worst minute of fifteen had a p99 of 22 ms.
- `payments-production` passed the start of expiry, where most baseline runs missed, and then stalled in its third minute. The cause is unknown.
  The vCPUs waited 15.7 s in that pair of runs, against 1.8 s in a `payments` run alone, so the host is one candidate.
- No rate between 120,000 and 140,000/s was tried.

## Later runs

`d019e2ef` and `526cc3a4` alternated on a second VM, under the generator of `526cc3a4`, with six shards and five client threads. The rows are in the
order of the runs. Every audit passed, and the generator was never a limit. The starred wait covers the last two rows together.

| Workload, offered/s | Servers | Result | p99 of each minute, ms | p99.9, ms | Failed | CPU, µs | Feed lag, ms | Deadlocks | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|---|---|
| `payments-production`, 60,000 | `d019e2ef` | **Missed** after 5 s | **98.2** | 216 | 0 | 162 | 268 | 7 | **64.6** | 1066054858 |
| | `526cc3a4` | **Missed** after 244 s | 35.3, 19.9, 21.0, 15.2, **280.6** | 76, 33, 38, 31, **313** | 0 | 153 | 535 | 91 | **205.3** | 163247938 |
| | `d019e2ef` | **Missed** after 41 s | **86.1** | **372** | 2,653 checkouts | 163 | 503 | 20 | 1.4 | 1900301720 |
| | `526cc3a4` | **Missed** after 134 s | 13.7, 12.8, **237.1** | 23, 41, **384** | 0 | 150 | 545 | 33 | 3.2 | 2124154471 |
| | `d019e2ef` | **Missed** after 43 s | **202.9** | **338** | 0 | 162 | 719 | 21 | 0.4 | 63546258 |
| | `526cc3a4` | **Missed** after 239 s | 12.1, 12.1, 40.2, **69.1** | 20, 22, 209, 232 | 0 | 150 | 507 | 78 | 2.5* | 591004768 |
| `payments` with 2,000 wallets, 140,000 | `526cc3a4` | **Missed** after 204 s | 26.5, 18.2, 17.7, **202.0** | 67, 31, 45, **318** | 0 | 67 | | 7 | 2.5* | 1499595539 |

**The new build has no measured sustained rate for `payments-production`:** 0 of 1 at 70,000/s and 0 of 3 at 60,000/s. No lower rate was tried. Every run passed
its first two minutes, and then had a stall of 0.2 to 0.4 s. Two of those runs had a quiet host, so the host does not explain the stalls. Their cause is unknown.
