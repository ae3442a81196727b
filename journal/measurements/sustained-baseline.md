# Release 1.1.0 sustains 82,000 payments a second, and as deployed misses even 30,000 in most runs

The published 113,461 payments a second lasted 15 s. These runs require each of five consecutive minutes to meet the SLO, and
are the baseline for the next commit path.

The servers are `d019e2ef` with default settings, on 12 vCPUs of an otherwise idle 32-vCPU AMD EPYC VM. The generator is
`dfcc43eb`, on 16 others. The two workloads alternated. After a miss, the next trial took the next lower rate of a fixed list,
until three had passed at one rate or 46 minutes had gone. Every run is listed, **every audit passed**, and the generator was
never a limit. *Wait* is the time for which all vCPUs together waited for the host.

```sh
bin/bench-suite sustained -- --rate 82000 --server-launcher OLD/bin/probekv
bin/bench-suite sustained-production -- --rate 36000 --server-launcher OLD/bin/probekv
```

## `payments`

| Offered/s | Result | p99 of each minute, ms | p99.9, ms | Failed | CPU, µs | Deadlocks | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|
| 90,000 | **Missed** after 93 s | 29, **72** | 59, **409** | 357 group transfers | 121 | 138 | 1.2 | 2025513270 |
| 82,000 | Sustained | 16, 22, 24, 26, 18 | 25, 54, 49, 47, 28 | 0 | 131 | 214 | 1.6 | 826336702 |
| 82,000 | Sustained | 13, 13, 30, 22, 16 | 41, 25, 87, 33, 26 | 0 | 129 | 177 | 1.2 | 1324709499 |
| 82,000 | Sustained | 17, 23, 36, 20, 23 | 36, 129, 137, 33, 40 | 0 | 129 | 225 | 1.3 | 488566434 |
| 82,000 with 2,000 wallets | Sustained | 20, 16, 22, 15, 14 | 56, 33, 56, 23, 21 | 0 | 129 | 0 | 1.6 | 1312897873 |

90,000/s ran once, so the limit may be somewhat above it. No higher rate ran with 2,000 wallets.

## `payments-production`

| Offered/s | Result | p99 of each minute, ms | p99.9, ms | Failed | CPU, µs | Feed lag, ms | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|
| 48,000 | **Missed** after 42 s | **305** | **620** | 6,012 checkouts, 729 transfers | 222 | 642 | 0.6 | 1032497918 |
| 42,000 | **Missed** after 46 s | **77** | **913** | 341 group transfers | 243 | 497 | 0.4 | 1697542678 |
| 36,000 | Sustained | 21, 23, 18, 35, 38 | 118, 38, 31, 53, 68 | 0 | 295 | 358 | 1.3 | 90550051 |
| 36,000 | **Missed** after 47 s | **70** | **482** | 577 group transfers | 276 | 503 | 0.4 | 1246927978 |
| 30,000 | Sustained | 24, 19, 18, 15, 17 | 183, 40, 31, 22, 30 | 0 | 337 | 457 | 1.2 | 1259602533 |
| 30,000 | **Missed** after 41 s | **125** | **437** | 0 | 305 | 691 | **55.6** | 1664763434 |
| 25,000 | Sustained | 23, 35, 21, 18, 44 | 155, 50, 35, 26, 63 | 0 | 381 | 380 | **197.2** | 1936174884 |

The host withheld CPU time in the last two runs, which was first taken for the cause of the miss at 30,000/s. That guess was
wrong. So was the next, that a warm-up of 90 s would exclude the stall and give a higher rate. These runs followed on two other
VMs, under the generator of `c945347d`:

| Offered/s | Warm-up, s | Result | p99 of each minute, ms | p99.9, ms | Failed | CPU, µs | Wait, s | Seed |
|---|---|---|---|---|---|---|---|---|
| 42,000 | 90 | **Missed** after 1 s | **57** | 78 | 414 group transfers | 277 | 0.5 | 726888461 |
| 36,000 | 90 | **Missed** after 1 s | 16 | **702** | 237 group transfers | 299 | 0.9 | 953458668 |
| 36,000 | 90 | **Missed** after 1 s | 19 | **737** | 236 group transfers | 302 | 2.0 | 124300079 |
| 30,000 | 30 | **Missed** after 44 s | **74** | 247 | 0 | 329 | 0.7 | 1806149305 |
| 30,000 | 30 | Sustained | 18, 16, 15, 15, 15 | 79, 24, 23, 22, 21 | 0 | 339 | 1.2 | 1365296719 |
| 30,000 | 30 | **Missed** after 42 s | **102** | **308** | 0 | 308 | 0.3 | 643264898 |

**No rate passed three times.** 36,000/s passed 1 of 4 runs, 30,000/s 2 of 5, and 25,000/s its only one. A later gain should be
compared with 36,000/s, the highest that passed: every run that survived its first minute passed the other four.

## Findings

- **With the default warm-up, every production miss came 71 to 77 s after the first payment, whatever the rate.** Each passing run also has its worst
  p99.9 in that minute, at 1.7 to 4.6 times that of any other. The first records expire at 60 s, so the likely cause is the
  start of the expiry sweeps, in code that is not yet compiled. That was not isolated, and the feed's first trimming is another
  candidate. A warm-up of 90 s does not help: 60% or more of the group transfers were then still failing, although
  at 36,000/s checkouts had a p99 of 15 to 17 ms.
- **Group transfers fail first.** In six of the ten misses they were the only type that failed. Their p99 was 0.7 to 4.4 s
  against 15 to 63 ms for checkouts, so one short stall leaves a queue on the 200 wallets that outlasts it.
- A production payment takes 2.3 times the server CPU of a plain one, each at its own highest rate. Part of that is the lower
  rate, at which loops send smaller batches.
- The burst figure overstated the sustained rate by 38%, although on another machine of this kind.

## The fixes after 1.1.0 have no measurable cost at these rates

The servers of `d019e2ef` and `c945347d` ran alternately under the generator of `c945347d`, so the client's own changes are not
compared. Each run measured 10 s and then 18 s, after 20 s of warm-up, which is before any record expires. Every step met the
SLO without a failure, and every audit passed. The vCPUs waited 0.3 to 0.6 s in each pair of workloads.

| Workload | Servers | Server CPU per payment, µs | p99 of the 18 s, ms |
|---|---|---|---|
| `payments` at 82,000/s | `d019e2ef` | 129, 126, 127 | 19, 15, 21 |
| | `c945347d` | 124, 124, 124 | 15, 14, 14 |
| `payments-production` at 36,000/s | `d019e2ef` | 265, 265, 273 | 12, 14, 19 |
| | `c945347d` | 271, 270, 266 | 14, 16, 14 |

Loops spend spare time on smaller batches, so a fixed rate can hide a small cost. Neither the peak nor five minutes ran on `c945347d`.

## Burst figures that the manual had

These are searches with `bin/bench-suite payments -- --trial-seconds 2 --seconds 15`. Releases 1.0.0 and 1.1.0 ran alternately,
and their medians differ by less than their runs.

| Commit | Payments/s | Server CPU per payment, µs | p99 ms |
|---|---|---|---|
| `3923dc4` (1.0.0) | 96,630, 131,931, 113,461 | 108, 84, 97 | 23, 29, 35 |
| `f3fb00b` (1.1.0) | 123,302, 131,931, 110,041 | 90, 84, 99 | 35, 31, 31 |

The same comparison for `249f808` ran on a host that withheld most of its CPU time: 1.0.0 reached 258, 347 and 63,546 payments a
second, and `249f808` reached 46, 5,284 and, with failures and outside the SLO, 38,603. Every audit passed.
[Earlier runs](one-machine-runs.md) has the comparison with `eea03ff` and `6840f73`.
