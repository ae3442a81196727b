# A standby could not be promoted after `accept-loss`

**Found by** a model tester (KB206; standby/promotion-after-accepted-loss-hangs). `promote --no-fence` never returned, and the intact shards refused writes for good.

**Cause.** The loss set back the first shard's control version. The other shards ignored its promoted control as an old one, and replied with success.

**Fix.** Controls are ordered by whether they are promoted, and only then by version. A shard also takes the first control of a new standby at any version, and the workers restart in a new epoch.
The loss can equally set another shard back to before a finished promotion. `promote` therefore sends the promoted control itself to shards that lack it, where it used to poll them.

**Tests.** `StandbyPromotionTest.everyShardAcceptsWritesAfterAnAcceptedLoss`, whose first case fails with the old order. The script showed the bug before the fix, and holds after it.
