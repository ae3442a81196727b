# A standby with an emptied shard could never be promoted

**Found by** a model tester (standby/empty-shard-blocks-promotion). After `accept-loss --empty-shards` the state stayed `FOLLOWING`, `promote --no-fence` never returned, and the intact shards refused writes.

**Cause.** The emptied shard has no write mode and no control, so it refused each `Sync`. The driver checks the epoch and promotes only after a complete broadcast.
An emptied first shard has no driver at all.

**Fix.** A shard that is not part of the standby answers a `Sync` without an effect and without a vote. The driver checks the epoch before every decision, not only before a round,
so that only `--no-fence` can promote such a standby. If the first shard has no control, `promote --no-fence` takes the latest one of the other shards, aborts its open round, and promotes them.
No shard can have committed that round, or its control would be later.

**Not chosen.** The emptied shard could take the standby's write mode again. It would then vote on rounds without its data, and still accept writes until the driver reaches it.

**Cost.** None in normal operation.

**What remains.** The emptied shard accepts writes before the promotion. With an emptied first shard, `status` does not show a standby, and the lease on the primary runs until it expires.

**Test.** `StandbyPromotionTest.everyShardAcceptsWritesAfterOneWasEmptied` failed for both shards. The original script holds.
With `--first` both shards accept writes afterwards, but the script still fails, because the state is `PRIMARY` and not `BROKEN`.
