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
| Prepare limit (chosen) | 22,200 to 24,600 | 105, 569 | 9 | 14,600/s, p99 57 ms |
| The same, without reported delays in the start rate | 22,400 to 24,500 | 113, 220 | 9 | 14,600/s, p99 54 ms |

The wrong guess was that the start rate would suffice at 39 servers, where the hot shard sends a third of all reports. Its
turns grow by the overload factor each time, and a report is about six turns old, so no rate that follows reports is
stable. A count of unanswered prepares needs no report. These were rejected without a run:

| Option | Reason |
|---|---|
| Refuse with a probability that rises with the reported delay | The same lag. |
| A window that refuses when it is full | It refuses every burst, also on an idle shard. |
| Refuse behind a late prepare | A lock wait, a slow disk and a failover look the same. |

The limit is by shard, since the overloaded resource is its loop. It therefore also refuses the shard's other keys. Reported
delays stay in the start rate: on a few servers they turn a burst into a wait instead of refusals. Their weight is now linear
in the server's share, so one slow server of 48 counts 0.17 instead of 0.41.

## Group transfers

`bin/simulate deadlocks contention --hop-ms 20`, from a cold start at about twice the wallets' capacity. Commits a second:

| Version | 2,000 wallets, 48 servers, 192 shards, 1,600/s, 24 s | With `--transfer-rate 6` | 1,000 wallets, 12 servers, 100 shards, 800/s, `--transfer-rate 3`, three seeds |
|---|---|---|---|
| Before | 98 | 595 | 310, 245, 323 |
| Stalled keys ask the pool; one queue policy | 918 | 214, 650 | 415, 359, 399 |
| And a lock holder's wait ends after 2 s while the pool has a backlog | | 654, 722 | The same: no wait lasted that long |

Thrashing is bistable, so single seeds differ widely: 214 and 654 are one seed on two builds whose timing differs in more than
that rule. In the one exact pair, it ended thrashing 2 s sooner (650 and 722).

- A first lock on a stalled key asks the pool, and marks the key only if the pool has a backlog. Marking it outright would
  put any key with a slow holder under the wallets' limit.
- Marking keys before they conflict is still needed. Without it the first column fell from 918 to 215. Direct lock steps had
  silently removed it for the Java client, so they now carry their step count.
- Permits no longer go to the oldest request, which had shown no gain and let retries form a queue of their own.

## Mechanisms that were removed in turn

| Removed | Effect | Decision |
|---|---|---|
| Label limits (`--checkouts --fee-accounts 16 --servers 12 --shards 24 --hop-ms 25 --seconds 30`) | 329 to 342 commits/s, but p50 4.0 to 10.3 s and 2,969 to 19,170 lock timeouts | Kept |

## Clients

`whenComplete` wraps a failure in a new exception with a stack trace. The retry loop had three such calls on the path of a
refusal, and now uses `handle`. Each label's constant retry refill fell from 50 to 10 a second: 60 clients at 50 could retry every
refused group transfer four times.
