# RESP against the Java client, and in overload

## Problem

RESP committed half of the Java client's payments, and [40% in overload](../measurements/promise-check.md#overload), where 25,209 payments failed with
`ABORTED`. The goal is 70%. **It is missed.** The collapse in overload is milder, and the saturated rate is unchanged.

Three servers with one loop and 1.5 GiB share 4 virtual CPUs, and the generator has 2. There are 200,000 customers. Other work kept the machine's
load average at 14 to 36, and the Java client's own rate varied by a factor of two, so only large differences count. On so few CPUs, compilation also
lasts about a minute, which favours whatever runs later. Comma-separated figures are alternating runs. Every audit passed.

## Causes

| Finding | Evidence |
|---|---|
| The driver retried refusals for 10 s, without a budget or the server's delay. | Offered 20,000/s on cold servers, it committed 5,494/s with 11 refusals for each commit, and never recovered. The Java client committed 19,907/s. |
| A waiting `TXN.BEGIN` starts a convoy. | Of 16,950 aborted lock waiters in one run, 16,728 were `TXN.BEGIN`, nearly all reported in a lock queue. Those lock only a uniform customer. |
| A refused `TXN.BEGIN` took the whole path. | It waited in the connection's queues, got a token and stored an outcome. Ending such transactions took 13% of a server's CPU, and their outcomes displaced those of commits. |
| RESP needs three more messages a payment. | See [routing](#routing). |

The convoy: a waiting `TXN.BEGIN` delays the replies of hundreds of later ones, which already hold their locks. With a rate R, a hold time H and N
customers, a share RH/N of new commands then waits, and stalls its own connection. One pause starts this, and it sustains itself. In overload
about 2,150 transactions held locks on each of two sampled servers, which suggests that 3% of the customers were locked.

Wrong guesses: that suspect keys made slow commands look like waiters (67 of those 16,950), and that the wallets' permits delayed the customers
(the aborts remain without group transfers).

## Changes

| Change | Its own gain |
|---|---|
| Driver: the Java client's retry policy and budget | On cold servers, 7,150 to 9,417/s in overload became 11,968/s, in one run with a gentler start. |
| Driver: a 50 ms limit on the wait for a pooled connection in overload | p99 in overload fell from 9 to 10 s to 1.8 s, in single runs. |
| Both driver changes, on the same old servers | At 70,000/s, 16,540/s against 11,147/s, and no `ABORTED` failure against 3,058. Three seconds after the spike, p50 was 19 ms against 5 s. One pair of runs. |
| Refuse `TXN.BEGIN` on arrival if the start queue would | None in throughput; see below. Kept because refusals no longer displace outcomes. |
| Abort a waiting `TXN.BEGIN` once the delays of the lock holders behind it add up to 200 ms | 26,207 and 27,167/s against 18,967/s; p50 335 ms against 438. |
| Refuse a locking `TXN.BEGIN` behind 256 commands and 250 ms | 25,331/s against 18,422/s; p50 571 ms against 782. |
| Linked key queues, fewer allocations in the stall check, and no copy of printable error text | Not measured alone. The three took 4.3%, 3.4% and 3.2% of a server's CPU in overload. |

A shard reports a wait only after 250 ms. So a small lock request also counts as waiting once its shard has answered a later call. A slow or
silent shard answers none, and causes no abort. With one holder behind it, a waiter still has 200 ms.

The server's gains come from one cluster whose rules were switched at run time: 6 s at 60,000/s each, in this order, mostly once. **The noise is as
large as those gains:** with every rule off, one step committed more than two steps with some on. The backlog limit in these steps was 64 commands.

| Start queue | Early abort | Backlog limit, ms | Other | Committed/s | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| yes | yes | none | | 18,422 | 782 | 1,820 |
| yes | yes | 100 | | 26,207 | 332 | 686 |
| yes | yes | 50 | | 23,188 | 229 | 510 |
| yes | yes | 250 | | 25,331 | 571 | 1,274 |
| yes | yes | 250 | No start behind 32 held replies | 23,120 | 639 | 1,382 |
| yes | no | 100 | | 18,967 | 438 | 1,055 |
| no | no | none | | 22,145 | 797 | 1,868 |
| yes | yes | 100 | No start behind 32 held replies | 25,496 | 356 | 833 |
| no | yes | 100 | | 27,779 | 339 | 650 |
| yes | yes | 100 | | 27,167 | 339 | 751 |

A limit of 100 ms halves the latency, but would refuse payments after an ordinary collector pause. So it is the 250 ms that a connection already had.

## Result

New clusters of `ae37aeb` and of the same with these changes alternated, both with the new driver. Each ran 800 closed-loop clients for 25 s, and then
`--rate 0-15000:5,20000:3,25000:3,30000:3,35000:3,40000:3,70000:8,15000:3,15000:3`. The Java client ran after RESP on the same cluster. The machine was
least busy in the last new run.

| | Old servers | New servers |
|---|---|---|
| Closed loop: RESP/s | 17,293, 21,181, 18,939 | 15,338, 15,230, 30,812 |
| Java/s | 31,264, 33,959, 32,439 | 26,924, 26,693, 56,131 |
| Ratio | 55%, 62%, 58% | 57%, 57%, 55% |
| At 70,000/s: RESP/s | 12,000, 13,727, 16,540 | 16,451, 15,306, 35,706 |
| Java/s | 42,069, 38,833, not run | 42,922, 31,527, 62,384 |
| Ratio | 29%, 35% | 38%, 49%, 57% |
| RESP p50, ms | 1,725, 1,658, 1,593 | 813, 916, 560 |
| RESP attempts with `ABORTED` | 3,791, 4,553, 5,735 | 4,287, 4,425, 6,764 |
| RESP payments that failed with it | 0, 0, 0 | 0, 0, 0 |
| p99 from 3 s after the spike, ms | 1,127, 6,046, 2,757 | 63, 980, 20 |

The aborts come sooner, and are not fewer. No search within the SLO was run, and nothing was measured on several machines.

## Routing

[This patch](../experiments/resp-overload-forwarding.patch) coordinates a transaction at its first key's leader: the server that has the connection forwards each
command. It was switched on and off on one cluster, with 800 closed-loop clients. It is only an experiment, without quotas or stall detection for forwarded commands.

| Servers | Coordinator | Committed/s | Messages per payment |
|---|---|---|---|
| 3 | At the connection | 27,948, 28,051, 32,439 | 4.85, 4.74, 4.74 |
| 3 | At the leader | 27,038, 27,227, 31,487 | 4.91, 4.86, 4.83 |
| 3 | Java client, another cluster | 33,161 | 1.53 |
| 6 | At the connection | 16,319, 20,254, 19,485 | 6.35, 6.18, 6.13 |
| 6 | At the leader | 16,548, 18,091, 19,001 | 6.18, 6.09, 6.10 |
| 6 | Java client, another cluster | 35,700 | 2.10 |

**Rejected.** Two forwarded commands take four messages, as do a remote lock and a remote prepare, and a transfer's second lock takes two more hops. The
share of remote payments is (n - 1)/n in both designs, so more servers do not change the comparison.

Only the client can save these messages. [A second patch](../experiments/resp-overload-routing.patch) makes the driver send checkouts and refunds to their first key's leader.
On one warm cluster of three servers, with the same closed loop:

| Client | Committed/s | Server CPU per payment, µs | Messages per payment |
|---|---|---|---|
| RESP | 30,581, 26,586, 28,026 | 109, 130, 127 | 4.9, 5.0, 5.0 |
| RESP, routed | 40,453, 30,673, 32,115 | 80, 114, 106 | 2.5, 2.5, 2.5 |
| Java | 53,532, 49,737, 46,948 | 69, 72, 72 | 1.7, 1.8, 1.8 |

That raises the ratio from 57%, 53%, 60% to 76%, 62%, 68%. It was not adopted: the driver takes the map from the Java client, and no RESP command
returns it, so the benchmark would report a rate that no RESP program can reach. Such a command is the next thing to try.
