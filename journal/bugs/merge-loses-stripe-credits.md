# A lost merge dropped all of a counter's credits

- **Found by** a model tester. One home replica stopped, reads made the store merge the stripes, and the other two home disks were lost.
  After `accept-loss` the balance fell from 2,640 to 233, although no client had written meanwhile.
- **Cause.** The merge deleted the stripes on healthy shards, and only a majority of the home shard had their sum.
- **First fix.** The planner starts no merge unless every voter of the home shard is receiving new entries. That left a voter that fails
  after the check, and the other moves: funding, puts, deletes and uncovered debits. It is still the only protection at cluster version 1.
- **Cost.** While a home voter is down, a counter that is now read often keeps its slower reads.
- **Tests.** `StripePlanningTest.mergeWaitsForEveryReplicaOfTheHomeKey`, `checks/bugs/recovery/merge-loses-stripe-credits.py`.

## Moved sums

This was the rule up to 486420a9, whose stored sums still count by it. [Epoch sums](stripe-loss-counts-credits-twice.md) have replaced it for new moves.

**The rule.** A move destroys no information on a stripe. The stripe adds what it gives to its *moved sum*, and the home value adds the same to its own.
The counter is the home value, plus the stripes, plus any excess of the stripes' moved sums over the home value's. Only a loss on the home shard causes an excess.
Every move writes the same keys under the same locks as before, and waits for no replica, so the home value covers the same debits.

A stripe's moved sum never restarts. A merge closes the stripe instead of deleting it, and the next `AddStripes` adds the old sum to the home value's.

| Rejected | Why |
|---|---|
| Stripes that only grow, and a funded sum at home | It is exact after a loss on either side. But after a loss on a stripe's shard, the home value is no lower bound, so new debits could cross their floor. Clamping the sum would swallow new credits. |
| The funded sum as a lease in the leader's memory | Covered debits would fail while any stripe's shard is down. |
| Delete a closed stripe once every home replica has the merge | If the stripe's shard then lost the deletion and the next creation, the old moved sum would count as credits. |

**Costs.** A stripe that has had credits stays stored for good, with its key and 19 bytes. Adding stripes takes one more round trip, for a locking read of them.
A server of 575246bb would drop a moved sum at its next add, so such values have a kind of their own, at which that build stops.

**Tests.** `StripeLossTest`, `ShardDataTest.readHasTheMovesOfItsTimestampWhenTheyApplyOutOfOrder`, `UnfinalizedStripeTest`, and the script above, which also empties the stripes with a put.

## Failed attempts without a new format

A client's write can leave the stripes alone, and store its result less their sum at home. With funding that waits like a merge, that loses no
credit. But the home value turns negative, so every later debit must lock all stripes.

| Variant | `RecoveryTest`, whose p99 is about 330 ms |
|---|---|
| No client's write moves credits | 0.5 to 3.2 s before any fault, and payments failed |
| The same, but it rewrites the stripes so that they are released early | 1.3 to 3.7 s |
| It moves them unless the home shard refuses, because a voter would miss that | 444 ms after a cut. The planner merged hot counters. |
| The same, and a counter keeps its layout for 2 s after the voter's return | 442 ms |

A model tester ran the first with one of three servers down. Covered debits were 12 to 19 times slower, and half of them failed. The others share that
path, so all were undone: one server down is common, and two lost disks are not.
