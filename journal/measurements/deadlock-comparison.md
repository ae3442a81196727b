# Edge chasing against other ways to handle deadlocks

**All figures are simulated**: six servers with fixed leaders, 1 ms one way, and no CPU cost, so an
abort or a message costs only its latency. That favours the policies that abort most.

## Method

`bin/simulate deadlocks compare` runs production nodes. For an alternative, a filter drops the
detector's messages, and test code applies the policy with the same link delay. Every policy keeps the
lock table's admission and grant order, which were tuned with the detector and lose its blocking
notices. Queues are not ordered by age, so wound-wait wounds a younger transaction after each handover
to it; its results on hot keys would be better with such queues.

Clients are closed-loop, and retry with the same age after a random backoff of up to 1 ms, which
doubles up to 128 ms. Each row is three seeds of 10 s. An abort is *needless* if the transaction was on
no cycle at that instant. Messages are the policy's own, between servers.

| Workload | Clients | Exclusive locks, one at a time |
|---|---|---|
| `GROUP_TRANSFERS` | 32 | 2 to 5 of 400 wallets |
| `DENSE_GROUP_TRANSFERS` | 32 | 2 to 5 of 40 wallets |
| `SKEWED_TRANSFERS` | 32 | 2 of 1,000 Zipf accounts |
| `ORDERED_LOCKING` | 32 | 2 to 5 of 64 wallets, ascending |
| `HOT_KEY` | 500 | A private key, then the hot key |

## Results

| Workload | Policy | Commits/s (range) | p99 ms (worst) | Aborts per 1,000 commits | Needless | Messages per commit |
|---|---|---|---|---|---|---|
| GROUP_TRANSFERS | PROBEKV | 1,526 (1,522 to 1,529) | 67 (68) | 1.7 | 0.0 | 1.14 |
| GROUP_TRANSFERS | CHANDY_MISRA_HAAS | 1,517 (1,507 to 1,523) | 70 (72) | 1.7 | 0.2 | 0.72 |
| GROUP_TRANSFERS | TIMEOUT_50_MS | 1,502 (1,496 to 1,510) | 75 (77) | 11.5 | 9.9 | 0.01 |
| GROUP_TRANSFERS | TIMEOUT_1000_MS | 545 (427 to 698) | 1,019 (1,043) | 8.8 | 6.7 | 0.01 |
| GROUP_TRANSFERS | WOUND_WAIT | 1,549 (1,538 to 1,558) | 59 (60) | 119.7 | 118.9 | 0.15 |
| GROUP_TRANSFERS | WAIT_DIE | 1,463 (1,457 to 1,469) | 75 (76) | 1,026.7 | 1,025.5 | 0.84 |
| DENSE_GROUP_TRANSFERS | PROBEKV | 239 (231 to 249) | 563 (610) | 104.8 | 0.0 | 4.97 |
| DENSE_GROUP_TRANSFERS | CHANDY_MISRA_HAAS | 242 (234 to 254) | 628 (639) | 132.1 | 16.4 | 4.31 |
| DENSE_GROUP_TRANSFERS | TIMEOUT_50_MS | 145 (140 to 150) | 1,415 (1,491) | 2,224.0 | 2,066.4 | 1.85 |
| DENSE_GROUP_TRANSFERS | TIMEOUT_1000_MS | 12 (6 to 16) | 10,415 (14,309) | 1,668.9 | 1,535.6 | 1.40 |
| DENSE_GROUP_TRANSFERS | WOUND_WAIT | 236 (233 to 240) | 349 (394) | 2,729.1 | 2,657.9 | 2.72 |
| DENSE_GROUP_TRANSFERS | WAIT_DIE | 304 (299 to 310) | 403 (411) | 4,985.0 | 4,927.5 | 4.14 |
| SKEWED_TRANSFERS | PROBEKV | 588 (571 to 606) | 493 (495) | 0.4 | 0.0 | 0.32 |
| SKEWED_TRANSFERS | CHANDY_MISRA_HAAS | 588 (570 to 607) | 490 (498) | 0.7 | 0.2 | 0.39 |
| SKEWED_TRANSFERS | TIMEOUT_50_MS | 549 (531 to 567) | 1,135 (1,146) | 551.2 | 550.4 | 0.46 |
| SKEWED_TRANSFERS | TIMEOUT_1000_MS | 458 (350 to 607) | 1,091 (1,425) | 13.1 | 12.6 | 0.01 |
| SKEWED_TRANSFERS | WOUND_WAIT | 157 (150 to 166) | 1,522 (1,635) | 2,509.5 | 2,508.4 | 2.17 |
| SKEWED_TRANSFERS | WAIT_DIE | 537 (513 to 561) | 547 (556) | 2,107.2 | 2,105.8 | 1.75 |
| ORDERED_LOCKING | PROBEKV | 501 (497 to 503) | 342 (425) | 0.0 | 0.0 | 2.11 |
| ORDERED_LOCKING | CHANDY_MISRA_HAAS | 498 (491 to 504) | 314 (391) | 0.0 | 0.0 | 1.77 |
| ORDERED_LOCKING | TIMEOUT_50_MS | 520 (518 to 521) | 355 (365) | 383.7 | 383.7 | 0.32 |
| ORDERED_LOCKING | TIMEOUT_1000_MS | 498 (491 to 504) | 314 (391) | 0.0 | 0.0 | 0.00 |
| ORDERED_LOCKING | WOUND_WAIT | 458 (450 to 466) | 282 (344) | 1,110.3 | 1,110.3 | 1.17 |
| ORDERED_LOCKING | WAIT_DIE | 495 (492 to 497) | 306 (311) | 3,750.9 | 3,750.9 | 3.11 |
| HOT_KEY | PROBEKV | 142 (142 to 142) | 3,628 (3,639) | 0.0 | 0.0 | 0.00 |
| HOT_KEY | CHANDY_MISRA_HAAS | 142 (142 to 143) | 3,631 (3,650) | 0.0 | 0.0 | 0.62 |
| HOT_KEY | TIMEOUT_50_MS | 6 (6 to 7) | 115,941 (127,223) | 748,022.0 | 748,022.0 | 623.21 |
| HOT_KEY | TIMEOUT_1000_MS | 137 (136 to 138) | 13,782 (13,819) | 2,261.1 | 2,261.1 | 1.90 |
| HOT_KEY | WOUND_WAIT | 2 (2 to 3) | 141,837 (145,496) | 127,185.5 | 127,185.5 | 106.29 |
| HOT_KEY | WAIT_DIE | 123 (122 to 123) | 4,468 (4,485) | 55,617.7 | 55,617.7 | 46.36 |

- Plain Chandy-Misra-Haas probing has the same goodput, and fewer messages on three workloads. The
  expected saving appears only with a hot key. But 12% of its aborts on the dense workload are needless,
  and it cannot promise that `DEADLOCK` is true.
- On the dense workload, wait-die commits 27% more, and both it and wound-wait have a lower p99. They
  pay with 2.7 to 5 aborts a commit, against 0.1.
- No one timeout suits every workload: 50 ms collapses on the hot key, and 1 s on dense cycles.

The detector stays: it is within 4% of the best goodput on four of five workloads, and only it makes
no needless aborts on all five.

## Each rule's own gain

Each row disables one rule with a temporary patch. The first four figures are from 54 oracle seeds
with 50 ms links and mostly parallel requests; the last two from one seed of `DENSE_GROUP_TRANSFERS`.
A few seeds dominate the messages and any change alters their course, so only large differences count.

| Disabled | Violations of 2 s | Longest cycle, ms | Longest hard cycle, ms | Messages | Commits/s | Messages per commit |
|---|---|---|---|---|---|---|
| Nothing | 0 | 1,100 | 680 | 4.6M | 231 | 5.5 |
| Shortcuts, which also carry queue-order edges | 56 | 8,020 | 1,260 | 1.4M | | |
| Only blockers probe | 1 | 2,000 | 680 | 7.1M | 159 | 17.1 |
| Probes pass only to older holders | 0 | 1,280 | 820 | 3.4M | 235 | 5.7 |
| The victim's lock goes to its predecessor | 0 | 1,360 | 820 | 3.0M | 234 | 5.3 |
| Convoy rule | 0 | 1,140 | 640 | 2.3M | | |
| Queue-order edges in advancing queues | 1 | 2,240 | 740 | 3.5M | | |
| Shorter paths are always joined | 0 | 1,780 | 780 | 3.2M | | |
| Sorting parallel waiters by age | 0 | 1,440 | 700 | 3.5M | | |
| One reorder per 100 ms | 0 | 1,300 | 800 | 5.0M | | |

Empty cells were not run. When every waiter probes, every waiter also looks like a blocker to the grant
order and admission, so that row is not the cost of messages alone. On `HOT_KEY` it sends 1.7 messages
a commit instead of none. Without the sort, two queues of 100 waiters in different orders still have
cycles after 2 s. Validation's gain is in deadlock-oracle.md.

The age rule showed no gain here. Neither did the predecessor and convoy rules, but these workloads
lack what they are for: a long queue that forms the cycle again, and a stalled holder of a hot counter.
