# When to withdraw a commit's attempt

## Problem

A commit that waits for a lock while it holds an add is [withdrawn and repeated](../../docs/architecture.md#attempts). Each withdrawal costs a
replication round and new prepares, and each delay before it lets the add block a reader for longer.

## Options

| Trigger | Rule |
|---|---|
| At once | The shard withdraws the attempt as soon as its prepare is queued. |
| Timeout (in the product) | The shard withdraws it at the first 25 ms tick after a wait of 20 ms. The detector does not see that wait. |
| Report | The attempt waits like any request, visible to the detector. A shard on which an add has blocked a reader or writer for a tick tells the add's coordinator, and again every 200 ms. The coordinator asks each participant that has not voted to withdraw the prepare if it is queued. |

All three exempt the same attempts: a commit's last one, and one whose read locks are in a wait chain.

## Method

[The patch](../experiments/withdrawal-trigger.patch), against `9582fb2`, selects the trigger and prints the withdrawals.

```sh
PROBEKV_JAVA_OPTS=-Dprobekv.withdrawalTrigger=REPORT \
  bin/simulate timeline --seed 1 --no-scenarios --servers 6 --clients 2 --slowdown 2 --zone-rtt-ms 50 --jitter-ms 12 \
  --merchants 30 --shares settlement=0.5 --wallets 5000 --fee-accounts 2 --rate 2500:5,2500:7,9000:8,2500:5,2500:8
```

The other values are `IMMEDIATE` and `TIMEOUT`. Cells are p50 / p99 in ms of the payments that started in each step. Withdrawals are of the
whole run. The spike exceeds the servers' CPU capacity,
every failed payment got `OVERLOADED`, and every audit passed.

## 30 merchants, `settlement=0.5`

| Trigger | Seed | Warm-up | Before | Spike | Next 5 s | Last 8 s | Commits/s in the spike | Failed in / after it | Withdrawals |
|---|---|---|---|---|---|---|---|---|---|
| At once | 1 | 177 / 938 | 166 / 717 | 305 / 2,605 | 175 / 1,524 | 173 / 1,130 | 7,965 | 7,945 / 1 | 34,723 |
| At once | 2 | 180 / 750 | 164 / 692 | 457 / 3,277 | 180 / 1,679 | 177 / 1,163 | 7,321 | 13,269 / 0 | 34,815 |
| At once | 3 | 176 / 729 | 130 / 647 | 252 / 2,056 | 176 / 1,737 | 175 / 1,114 | 8,225 | 6,413 / 5 | 32,838 |
| Timeout | 1 | 179 / 717 | 169 / 1,065 | 279 / 2,425 | 171 / 1,278 | 171 / 1,024 | 7,961 | 8,199 / 1 | 29,765 |
| Timeout | 2 | 178 / 774 | 162 / 631 | 434 / 2,753 | 182 / 1,221 | 178 / 1,171 | 7,576 | 11,209 / 122 | 31,095 |
| Timeout | 3 | 176 / 758 | 127 / 635 | 261 / 2,130 | 170 / 1,343 | 164 / 946 | 8,368 | 5,144 / 0 | 28,761 |
| Report | 1 | 179 / 647 | 165 / 737 | 258 / 1,958 | 171 / 1,098 | 162 / 827 | 7,996 | 7,775 / 3 | 3,502 |
| Report | 2 | 180 / 668 | 163 / 586 | 418 / 2,032 | 184 / 1,688 | 177 / 1,073 | 7,403 | 12,734 / 190 | 4,248 |
| Report | 3 | 174 / 582 | 131 / 516 | 270 / 1,901 | 178 / 1,343 | 174 / 1,057 | 8,454 | 4,317 / 48 | 3,787 |

## 200 merchants, default shares

| Trigger | Seed | Warm-up | Before | Spike | Next 5 s | Last 8 s | Commits/s in the spike | Failed in / after it | Withdrawals |
|---|---|---|---|---|---|---|---|---|---|
| At once | 1 | 171 / 463 | 155 / 477 | 311 / 2,163 | 155 / 778 | 122 / 430 | 7,922 | 8,222 / 7 | 21,290 |
| At once | 2 | 172 / 508 | 135 / 422 | 383 / 2,064 | 158 / 655 | 121 / 420 | 8,270 | 5,579 / 153 | 18,540 |
| At once | 3 | 172 / 508 | 157 / 504 | 289 / 1,868 | 145 / 565 | 122 / 504 | 8,153 | 6,794 / 102 | 18,768 |
| Timeout | 1 | 171 / 463 | 157 / 481 | 249 / 1,868 | 129 / 520 | 121 / 430 | 8,193 | 6,283 / 2 | 16,058 |
| Timeout | 2 | 174 / 508 | 132 / 432 | 283 / 1,909 | 127 / 502 | 119 / 416 | 8,155 | 6,818 / 8 | 14,642 |
| Timeout | 3 | 172 / 481 | 153 / 487 | 261 / 1,745 | 157 / 659 | 120 / 436 | 8,499 | 4,165 / 2 | 17,424 |
| Report | 1 | 172 / 426 | 156 / 457 | 233 / 1,696 | 121 / 379 | 122 / 424 | 8,231 | 5,677 / 0 | 818 |
| Report | 2 | 175 / 430 | 141 / 383 | 289 / 1,475 | 151 / 545 | 122 / 354 | 8,523 | 3,633 / 0 | 983 |
| Report | 3 | 172 / 395 | 155 / 453 | 231 / 1,458 | 151 / 528 | 124 / 416 | 8,530 | 3,706 / 34 | 921 |

## 18 servers

The first command with three times the servers, clients, merchants, wallets, fee accounts and rates.

| Trigger | Seed | Warm-up | Before | Spike | Next 5 s | Last 8 s | Commits/s in the spike | Failed in / after it | Withdrawals |
|---|---|---|---|---|---|---|---|---|---|
| Timeout | 1 | 204 / 885 | 188 / 1,360 | 610 / 3,490 | 200 / 1,163 | 197 / 991 | 19,542 | 59,545 / 512 | 79,945 |
| Timeout | 2 | 196 / 791 | 185 / 889 | 494 / 3,506 | 198 / 1,327 | 193 / 963 | 21,969 | 40,954 / 95 | 80,088 |
| Report | 1 | 205 / 909 | 189 / 963 | 492 / 3,408 | 216 / 1,278 | 210 / 1,098 | 18,911 | 64,582 / 485 | 10,322 |
| Report | 2 | 194 / 705 | 182 / 762 | 434 / 2,507 | 193 / 1,057 | 196 / 958 | 22,939 | 33,173 / 555 | 10,011 |

## Result

- **At once gains nothing.** It makes 8 to 33% more withdrawals than the timeout. Its p99 is higher in 5 of 6 runs, in the spike and in the next 5 s.
- **The report is best on six servers.** Its p99 is lower than the timeout's in all six pairs in the spike, by 9 to 26%, and in all six before it,
  by 5 to 31%. It makes 7 to 20 times fewer withdrawals, presumably because most waiting commits block no reader.
- **It does not recover faster or commit clearly more.** Commits in the spike differ by less than 5%, in either direction.
  In the next 5 s each trigger wins some seeds. On 18 servers the report's p99 is lower in and before the spike,
  but the last step is no better.
- With `settlement=0.5` the report has more retried `LOCK_TIMEOUT` errors: 357 against 321, and 1,156 against 972 on 18 servers.
  Settlements' p99 in the last step is 14 to 18 s under every trigger.
- No trigger collapses. With 200 merchants, every run's p99 is back at its earlier value in the last step. With 30, it is still 1.5 to 2 times
  that value in seven of nine runs, two of them with the timeout.

The product keeps the timeout, because only it has run on real machines and under the fault simulation. The report needs two more
messages and a scan of the contended locks at each tick. Its waits are visible, so the detector may abort a commit in a cycle through adds
that a withdrawal would have resolved; one run had two `DEADLOCK` errors, as against one for the timeout, and their cycles were not examined.
It is the candidate for a lower p99, after fault seeds and a run on 48 servers.
