# A loss on a stripe's shard counted moved credits twice

- **Found by** model testers, in two forms. A stripe's shard lost a move of credits, which its survivor and the home value then both had: 5 became 10.
  The same loss left the home value's [moved sum](merge-loses-stripe-credits.md) ahead, so a later loss on the home shard dropped credits that it did not contain: 10 became 8.
- **Cause.** One sum served all stripes and all losses. It could not say which credits the home value had taken.

**The stored format had to change.** Let two stripes lose disks. The home value has taken 3 credits, the first stripe is empty, and the second has 3 unmoved credits.
Either the first has lost 3 credits and their move, and the counter is 6, or the second has lost only the move, and it is 3. The surviving bytes were equal.

## Fix

A credit belongs to its stripe and to the loss epoch of its prepare. Within one such pair, the total only grows, and a loss leaves a prefix that never grows again.
So one number says which of its credits the home value has taken. The counter is the home value plus `max(0, total - taken)` for each pair, and a read needs no
knowledge of any loss. The home value stays a lower bound.

| Operation | Effect on the sums |
|---|---|
| Funding | Adds to what is taken. A stripe refuses it for an earlier epoch, whose credits may already be at home. The home shard refuses it for an unlisted stripe. |
| A put, or an add that reads all stripes | Sets what is taken to the totals. |
| A merge | Takes the excess of its stripes, and deletes their entries at home. |
| Adding stripes | Enters their old totals as taken. |

A stripe from cluster version 1 or 486420a9 has no epochs, and its credits count as those of epoch 0. If it lost its first move, new credits would fill
that deficit unseen. So on a shard that has accepted a loss, it refuses credits until a put or merge rewrites it.

**Model.** Before the implementation, a model ran all sequences of 9 steps on two stripes: credits, funding, puts, deletes, merges, additions, and up to three returns
of any shard to any earlier state. In all 9,243,547 states, the value equalled that of an oracle that knows each credit. `StripeRollbackTest` does so for 6 steps on the real values.
Both treat a transaction as one step. Credits of one pair are interchangeable: after a home loss, funding counts as taking the oldest that home lacks.

| Failed attempt | Why |
|---|---|
| 63c4e959: an epoch in the stripe, and still one sum at home | What one stripe had lost cancelled 3,000 durable credits of another, and likewise at a second loss. A model tester showed it, and it was undone. |
| A sum per stripe, without epochs | In the model, a credit, its funding, the loss of both on the stripe, and another credit leave 1 instead of 2. |
| Correct the one sum at the next funding or read (not built) | The lost move can be that correction. |

**A regression.** The first version let `DEL` and `EXISTS` [truncate](truncated-reads.md) the longer values, which stopped the coordinator. Every simulated test
passed; a model tester's script on real servers showed it. Striped values are now always read whole (`TruncatedCounterTest`).

**Costs.** A home value and its every version grow by 12 bytes per stripe, and 12 more per stripe and loss. Funding fails while one of its stripes has only
credits of an earlier epoch; an uncovered debit still takes them. A cluster of 486420a9 at version 2 must stop all servers to upgrade.

**Remaining.** Moves before `upgrade finalize`, and those that 486420a9 made, have no epochs, so their loss counts as before. The rule relies on each accepted loss starting an unused epoch.

**Tests.** `StripeLossTest`, `UpgradedStripeLossTest`, `StripeRollbackTest`, `MovedSumFormatTest`, `ShardDataTest.readHasEachEpochsCreditsOfItsTimestampWhenTheyApplyOutOfOrder`.

## A repeated epoch hid new credits

**Found by** a model tester, as a regression of this fix. A second `accept-loss` resumed from a disk that had missed the first. After 960 payments the merchant had 1.

**Cause.** The new epoch followed the accepting replica's own term, so epoch 1 started twice. The home value's sum for that epoch then hid the new credits. Terms repeated too, with different entries.

**Fix.** The epoch also follows the term of the map's entry. It can still repeat if the accepting server's map is as old as that disk.

**Test.** `StripeLossTest.secondLossFromADiskThatMissedTheFirstStartsANewEpoch`.
