# Arrays and a write cursor remove a quarter of the coordinator's cost, not two thirds

## Problem

At `34bb33cc`, the coordinator took 9.3 µs of the loops' 44 µs for each payment, with the codec of its clients, and allocated 4.5 KB of 19.6 KB.
The goal was a third of that. No function dominated: the search for a response's call took 0.9 µs, and every other one less than 0.4 µs.

## Decision

Each structure was replaced, so an uncontended transaction and one that waits run the same code.

| Before | After |
|---|---|
| A map of calls, and a second one of waits for the detector | One sorted array, `WaitList`, which both read. The detector therefore sees a call that never blocked. |
| A map of lock tokens | `LockTokens`, a `long[]` |
| Collections of requests | `RequestQueue`, linked through the requests |
| Maps of writes, conditions and votes by shard | `Participants`: parallel arrays. A commit to one shard is neither sorted nor divided. |
| Scan state in every snapshot | `ScanState`, allocated by the first scan |
| Hash maps of transactions and of a connection's requests | `SequenceMap`, a ring indexed by the ascending id |
| A `Write` and a `Key` for each write | One cursor for each coordinator. Hashes and slots come from the `WriteList`'s index. |
| An envelope for each request with `@Since` fields | None if all have their defaults |

None of these grows with the number of servers. `WaitList`, `LockTokens` and `Participants` grow with the shards of one transaction.

## Measurements

[CoordinatorCost](../experiments/CoordinatorCost.java) runs one coordinator with the clients' codec, against shards that answer at once. Its bytes repeat
within 2%, and include about 140 of the stub's replies. Its times come from a busy machine whose vCPUs often waited for the host.
The builds alternated, with batches of 64. `16ce2aa2` also has the encoded write list, which is a change of its own.

| Transaction | Bytes at `34bb33cc` | At `98dd026d` | At `16ce2aa2` | Median ns at `34bb33cc` | At `16ce2aa2` |
|---|---|---|---|---|---|
| Checkout: a locking read and a commit | 4,455 | 3,438 | 3,046 | 4,737, 4,456, 4,811 | 3,411, 3,557, 3,700 |
| `execute` | 6,261 | 4,952 | 4,154 | 5,546 | 4,790 |
| `Get` | 1,969 | 1,113 | 1,113 | 1,193 | 881 |

The fastest round of each checkout run took 2,897, 3,294 and 3,299 ns before, and 1,847, 2,514 and 2,938 ns after.

The whole cluster, on a quiet machine, before and after the first half of the change:

```sh
bin/probekv bench --cpus 0-11 --closed-loop-clients 4000 --wallets 20000 --warmup-seconds 0 --rate 1000:20,1000:9
```

| Commit | Payments/s in the first 20 s | In the next 9 s | Server CPU in those, µs | Seconds for which the vCPUs waited for the host |
|---|---|---|---|---|
| `41668402` | 83,644, 105,687, 90,978 | 118,936, 123,454, 117,456 | 96, 93, 97 | 4.6, 0.9, 1.3 |
| `98dd026d` | 115,798, 106,814, 122,009 | 125,756, 132,167, 163,261 | 92, 87, 70 | 1.1, 1.4, 0.3 |

The medians differ by 11% and 9 µs, and every audit passed. That exceeds the coordinator's gain above. The runs include compilation, so part
of it may be a shorter warm-up.

**The goal is missed.** A checkout still allocates a `Transaction`, a `LockingRead`, a `CommitSequence`, a `WriteCommit` and a `ShardCall` for each call:
about 700 bytes. The copies of its writes take 600, and most of the rest is message records.

## Options that were not built

| Option | Reason |
|---|---|
| Reuse the five objects | They are under a quarter of the bytes. A pooled object is old, so each reference stored in it costs a G1 card. This is an argument, not a measurement. |
| Call a shard on the same loop directly | The loop's queue is where [a batch's keys are prefetched](../measurements/payment-cost.md), which took the loops from 52.0 to 46.7 µs. A local message is not encoded. |
| Stripe more merchants, so that fewer checkouts touch a second shard | See below. |

## The second shard

The Java client already picks the loop that leads the payer's shard, and a hot counter has a stripe on every shard. A checkout touches a second shard if its
merchant has no stripe on the payer's. Refunds and transfers do so by their nature.

The limit is `minAddsPerRead` of 200. By an estimate from the workload's distribution, it covers the top 450 to 900 merchants, or 68% to 75% of the
credits. A ratio of 50 would lower the checkouts on two of three shards from about 23% to 13%, and save about 1 µs less the renewals of more leases.
But reads would then be 2% of such a counter's operations, and set its p99, which [striping must not do](striped-counters.md). The ratio is unchanged, and 50 was not run.

## A mistake

`WriteList.select` changed the meaning of its arguments and kept their types. The change feed's prefix filter, written at the same time, compiled and
selected the wrong writes until `7bafcb22`. `ChangeFeedTest` caught it.
