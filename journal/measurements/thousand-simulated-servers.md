# 1,000 simulated servers send as many messages each as 100, except after a zone's loss

`bin/simulate scale --servers N` ran once at each size, with seed 1: one loop and four shards per server, 10 payments a second per server, infinitely fast
CPUs, and 2.5 s per phase. Both clusters ended healthy, with no failed payment and the right balances (5,444 and 55,368 payments). The larger took 6 CPU minutes with an 8 GB heap limit.

Both ran an earlier form of the [placement leader's bounds](../decisions/placement-leader-work.md), with 200,000 map entries a second instead of 500,000, and
with [fewer-periodic-packets.patch](../experiments/fewer-periodic-packets.patch). They predate the learned failure timeouts.

| Phase | Messages per server: 100 | 1,000 | The busiest server, sent and received per second: 100 | 1,000 |
|---|---|---|---|---|
| Start | 465 | 460 | 1,070 | 5,989 |
| Idle | 412 | 408 | 671 | 2,279 |
| Payments | 815 | 821 | 1,288 | 6,252 |
| The placement leader's zone loses power | 769 | 761 | 1,402 | 4,936 |
| It returns | 500 | **602** | 900 | 3,334 |
| All servers lose power and restart | 574 | 559 | 879 | 3,793 |

## What still grows

- **The recovery from a zone's loss.** `FindLeader` per server rose from 22 to 57, and a quarter of the votes came only after the zone had returned. A coordinator searches for each shard's leader by itself, and
  in a large cluster few of its payments share a shard. Loss and return together cost 7% more messages. `ScaleTest` counts the two phases together for that reason: by itself, the
  return had 26% more messages on 192 servers than on 48, with the learned timeouts.
- **The busiest server.** Its type counts were not printed, but the placement leader's clock readings alone are 2,000 a second at 1,000 servers.
- **Bytes of map changes.** Every server learns every change: 19 KB each after the start of 1,000 servers, against 6 KB.
- **`StripeHint`,** from under 1 to 3 per server: each change of a counter's stripes is broadcast.

The load is far below a real server's, and the phases are too short for outcome collection or balancing. Scans, subscriptions and restores are not in the scenario.

## Debits of a striped counter

The review's 24 KB per debit ended with the [value table](../decisions/value-table.md), which adds to a base value in place. `ShardDataTest.debitsOfAStripedCounterDoNotCopyItsSums` guards that: with
the copying path, 100 debits of a counter with 200 stripes dirty 249,600 bytes, and now under 2,400. Each checkpoint, move of credits and read still copies the sums once.
