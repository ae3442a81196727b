# The hot shard test lost its hot shards

A sweep of seeds found that `BalanceTest.threeHotShardsEndOnNineServers` failed in 3 of 8: one server kept two of the three shards.

The test heats each shard with adds to one counter. Striping spreads those adds over other shards after a few seconds. In a failing seed,
the shards' average rates fell from 140 to under 50 commits a second before the last move, and a hot shard needs 100. The planner was right
to stop, so the test passed only if all six moves started first. The first guess, a stalled move to the last receiver, was wrong.

The test now disables stripes, with the same seed, load, timeout and assertions. It holds in 24 of 24 seeds. This needed no product change.
