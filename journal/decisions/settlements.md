# Settlements of hot merchants in a spike

## Problem

With a third of the merchants, the settlements of the hottest had a p99 of 14 to 17 s on 48 real servers. Clients also got `ABORTED` in spikes.

## Method

All figures are simulated. *Six servers* is the [30-merchant command](withdrawal-trigger.md#method). *Nine servers* has the links of the real run, and its
settlements per merchant:

```sh
bin/simulate timeline --seed 1 --no-scenarios --servers 9 --clients 3 --delay-ms 3 --jitter-ms 12 --merchants 225 \
  --wallets 3750 --fee-accounts 2 --rate 9400:3,9400:4,28000:8,9400:5,9400:6
```

[settlements-trace.patch](../experiments/settlements-trace.patch), against `6757dbb`, prints each settlement's grants and releases with `-Dtrace=true`, and has the
switches of the rejected options.

## Service time against arrival rate

A settlement closes its counter for the *drain* of the pending adds, and then for its *hold*. Adds then pass for three times as long.
The table is from traces of seed 1 on `6757dbb`, during the spike.

| Servers | Merchant | Hold, ms | From grant to grant, s | Served a second | Offered, before and in the spike |
|---|---|---|---|---|---|
| 6 | 0, striped | 660 to 770 | 3.4 to 4.0 | 0.27 | 0.45 and 1.6 |
| 6 | 10, plain | 180 to 260 | 1.5 to 2.2 | 0.55 | The same |
| 9 | 0, striped | 360 to 440 | 1.8 to 3.5 | 0.4 | 0.44 and 1.3 |
| 9 | 20, plain | 80 to 120 | 0.6 to 2.0 | 1.1 | The same |

So 8 s of the spike leave about ten settlements queued on the top merchant of six servers. It then serves one in 2.3 s, about as many as
arrive, so the queue stays. **Removing that cause alone** confirms it: with `settlement=0.14` the spike offers 0.45 a second. The settlements' p99 in the
last step falls from 15.0 to 0.7 s, and no lock times out.

**No division of the time can meet that rate.** The hold of the top merchant, times its arrivals, is 1.1 on six servers and 0.5 on nine, before any drain.
So it would have to be closed to credits always, or for more than half of the time. Checkouts to two merchants collapse at such a share, as the
[window variants](striped-counters.md#a-locking-read-that-releases-its-stripes) did. With no add to wait for, a striped hold still takes 220 ms on six
servers and 110 ms on nine, which at the present closed share of a quarter serves 1.1 and 2.3 a second.

## A withdrawal that waited for a resend

The trace also recorded the last add of each drain. Most were held for 80 to 230 ms, but a tenth of the reserved ones for over 600 ms.

When two shards withdrew one attempt, the coordinator's `Withdraw` could reach the second while its own fence was still replicating. `Voter.forceVote`
dropped the request, and the shard's vote answered a call that the coordinator had forgotten. The commit then held its reserved add until the resend,
600 ms later. Now every request that meets an unapplied fence is answered when it is applied. The longest such hold fell from 1,214 to 348 ms.

Cells are p99 in ms, of payments by the step in which they started, and of settlements by the step in which they ended. Every audit passed.

| Servers, seed | Build | Before | Spike | Next 5 s | Last step | Settlements in the last step |
|---|---|---|---|---|---|---|
| 6, 1 | Before | 1,065 | 2,425 | 1,155 | 991 | 15,008 |
| | Answered | 762 | 2,490 | 1,024 | 766 | 14,746 |
| 6, 2 | Before | 631 | 2,851 | 1,909 | 1,016 | 15,925 |
| | Answered | 655 | 2,572 | 999 | 823 | 15,925 |
| 6, 3 | Before | 631 | 2,073 | 1,294 | 1,024 | 16,122 |
| | Answered | 582 | 1,786 | 975 | 860 | 15,335 |
| 9, 1 | Before | 268 | 1,335 | 643 | 264 | 6,488 |
| | Answered | 224 | 1,171 | 266 | 227 | 3,310 |

On 48 simulated servers with 1,200 merchants and a 10 s spike from 50,000 to 150,000/s, the gain is small. One seed was stopped 7 s after the spike, before its audit.
Of the payments that ended in the 5 s after the spike, 1,105 failed instead of 3,457, and p99 was 1.1 s in both. The settlements' p99 was 9.4 s instead of 9.6.

## The windows again

The resend might have been why longer windows lost, so two were repeated on `2b7dd06`. Cells are ranges of three seeds, in ms. Every audit passed.

| Servers | Window | Next 5 s | Last step | Settlements in the last step | `LOCK_TIMEOUT` |
|---|---|---|---|---|---|
| 6 | **Open factor 3** | 864 to 950 | 745 to 803 | 15,335 to 15,729 | 95 to 129 |
| 6 | Open factor 2 | 1,057 to 1,114 | 762 to 864 | 13,566 to 14,942 | 35 to 40 |
| 6 | One more reader for 4 waiters | 1,376 to 1,663 | 1,004 to 1,221 | 11,993 to 14,680 | 12 to 42 |
| 9 | **Open factor 3** | 252 to 268 | 217 to 222 | 340 to 3,375 | 0 |
| 9 | Open factor 2 | 279 to 293 | 215 to 229 | 319 to 589 | 0 |

Both help the settlements a little, and slow the payments' recovery in every seed. The factor stays 3, because the target is the payments' p99.

## Rejected

| Option | Result |
|---|---|
| A convoy delay of 400 ms on stripes, so that no add passes a reader that has closed the other stripes (`-Dsc=400`) | The slowest stripe's wait fell by about a third at normal load. No percentile improved clearly in two seeds on six servers and one on nine. |
| A lock that queues behind another counts as several reads, so its counter is merged (`-Dqw=2`) | One seed: 17% fewer commits in the spike, and the same settlements. |
| Credits that commit during a settlement, and are ordered after it | Not built. A snapshot could see the credit without the settlement. |

Not changed: the open time ends when the home key has no holder. A striped counter with few adds at home is therefore closed for about half of the time
while it has a queue of readers. Enforcing the open time would help its credits, and lengthen the settlements' queue.

## `ABORTED` in spikes

The simulator now lists the reasons with the payment's label.

| Run | `ABORTED` | Of |
|---|---|---|
| Six servers, three seeds; `recovery` seeds 4, 8, 36 and 40 without any excused reason | None | |
| Nine servers | 1: the [depth of waits](../measurements/wait-depth.md) | A group transfer |
| Six servers with 60 merchants, `--wallets 400` and `group_transfer=2` | 36: the same | Group transfers |
| 48 servers with 1,200 merchants, 10 s at 150,000/s | 7: the same, and 5 with the changes | Group transfers |

Those victims wait in a locking read, and their abort is what frees their other locks. Only the client can repeat them. That also holds for the
two group transfers, in each of two variant runs, that had read the write of an aborted transaction.

Reading the code found one abort of a commit's add, which no simulated spike showed. While a permit pool refuses requests, it ended every wait of 2 s for a
congested key, including the reservation between two attempts. `WaitDepthTest` reproduces it, and reservations are now exempt.

Three paths remain, none seen in a spike. The same rule can end a commit's own locking read, as of a debit that needs all stripes. An add in a cycle can be
refused a bypass. And a read that holds a home key is aborted when one of its stripes has been in doubt for 1 s.
