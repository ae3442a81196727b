# Load control

All figures are simulated, one run each unless seeds are listed. "Before" is `8f6436d`, whose load control is that of
`eea03ff`, with striped counters and direct locks added.

## Counter windows

A commit that waited for a window held locks, and the deadlock detector saw no edge. The windows had to go.

`bin/simulate timeline --servers 39 --fee-accounts 1 --no-stripes --rate 7000:4,14600:3,30000:6,14600:4` gives one counter
the load of the top merchant on 400 servers, and then twice that.

| Design | Committed of 30,000/s | Checkout p50, p99, ms | Median refusal, ms | Two seconds after the overload |
|---|---|---|---|---|
| Windows | 20,600 to 24,100 | 222, 1,401 | 356 | 14,700/s, p99 65 ms |
| Nothing | 22,900, falling to 2,500 | 795, 2,425 | | 1,200/s, 29,000 unknown outcomes a second |
| Prepare limit | 22,200 to 24,600 | 105, 569 | 9 | 14,600/s, p99 57 ms |
| The same, without reported delays in the start rate (chosen) | 22,400 to 24,500 | 113, 220 | 9 | 14,600/s, p99 54 ms |

The wrong guess was that the start rate would suffice at 39 servers, where the hot shard sends a third of all reports. Its
turns grow by the overload factor each time, and a report is about six turns old, so no rate that follows reports is
stable. A count of unanswered prepares needs no report. These were rejected without a run:

| Option | Reason |
|---|---|
| Refuse with a probability that rises with the reported delay | The same lag. |
| A window that refuses when it is full | It refuses every burst, also on an idle shard. |
| Refuse behind a late prepare | A lock wait, a slow disk and a failover look the same. |

The limit is by shard, since the overloaded resource is its loop. It therefore also refuses the shard's other keys.

After a power loss of that counter's leader (`--rate 7000:3,14600:9 --fault 4=POWER_LOSS --max-slowdown 1`), windows failed no payment.
The limit first failed 1,525, because it refused the failover's backlog with `OVERLOADED`. With `UNAVAILABLE` for 4 s after a
leader change it fails none, and p99 is back at 55 ms in the fourth second.

## Group transfers

`bin/simulate deadlocks contention --hop-ms 20`, from a cold start at about twice the wallets' capacity. Commits a second:

| Version | 2,000 wallets, 48 servers, 192 shards, 1,600/s, 24 s | With `--transfer-rate 6` | 1,000 wallets, 12 servers, 100 shards, 800/s, `--transfer-rate 3`, three seeds |
|---|---|---|---|
| Before | 98 | 595 | 310, 245, 323 |
| Stalled keys ask the pool; one queue policy | 918 | 214, 650 | 415, 359, 399 |
| And the limit is divided by the blocked holders per permit | | 519, not run | |
| Instead, a lock holder's wait ends after 2 s while the pool refuses requests (chosen) | | 681, 722 | The same: no wait lasted that long |

The last rule first applied whenever the pool had a backlog; 722 is from that version. It then aborted 17 of 100 closed-loop
transactions in `ResolutionTimeTest`, which was no overload. Fixed global limits of 130 and 170 commit 321 and 176 in the last column.

- A first lock on a stalled key asks the pool, and marks the key only if the pool has a backlog. Marking it outright would
  put any key with a slow holder under the wallets' limit.
- Marking keys before they conflict is still needed. Without it the first column fell from 918 to 215. Direct lock steps had
  silently removed it for the Java client, so they now carry their step count.
- Permits no longer go to the oldest request, which had shown no gain and let retries form a queue of their own.

With the Java client (`timeline --servers 12 --wallets 24 --rate 10000:6,10000:10`, last 10 s), 71 to 74 transfers commit a second,
their p50 falls from 326 to 112 ms, and the p99 of a failed call from 1,622 to 204 ms.

Still open: an overload's first 4 s count as a burst, so its refusals take up to 1.5 s each. On 48 real servers just above the
wallets' capacity their median was 807 ms.

## Mechanisms that were removed in turn

| Removed | Effect | Decision |
|---|---|---|
| Label limits (`--checkouts --fee-accounts 16 --servers 12 --shards 24 --hop-ms 25 --seconds 30`) | 329 to 342 commits/s, but p50 4.0 to 10.3 s and 2,969 to 19,170 lock timeouts | Kept |
| Shards' reported delays in the start rate (`timeline --servers 6 --clients 8 --wallets 2000 --rate 6000:3,20000:7,6000:3,100000:6,6000:4`) | Of 20,000/s, 11,300 to 14,600/s commit, and p50 falls from 404 to 117 ms. Of 100,000/s, 8,500 to 10,100/s. The busiest server had throttled all others. | Removed |
| Outage credits (`timeline --servers 12 --wallets 400 --rate 12500:3,12500:8,12500:2 --fault 3=CUT_ZONE,11=HEAL`) | 0 to 457 failed payments in the first four seconds of the cut | Kept |
| The deferred follower (the same servers at 11,000/s) | 108,000 to 142,000 messages/s; the median loop 77 to 82% busy; p99 50 to 44 ms | Kept |

That zone cut is at about 65% of the peak. From its fifth second it fails 2 to 10% of the payments in all variants, because one
server inherits eight or more leaderships. At 11,000/s it fails none.

## Clients

`whenComplete` wraps a failure in a new exception with a stack trace. The retry loop had three such calls on the path of a
refusal, and now uses `handle`. Each label's constant retry refill fell from 50 to 10 a second: 60 clients at 50 could retry every
refused group transfer four times.

## The least backlog

Merging the queue policies lowered the permit pool's least refused backlog from 128 to 96. A pool of 100 client threads
then got `OVERLOADED` where it had only waited (`ClientUpgradeTest`). It is 128 again, for both queues.
