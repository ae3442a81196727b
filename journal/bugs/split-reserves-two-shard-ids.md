# A repeated split request reserved a second shard id

**Found by** CI: `recovery/two-missed-splits-block-quorum` waited for the move of shard 3, but two splits had created the shards 2 and 4.
The first guess was that the script was wrong to assume consecutive ids. Three other scripts assume them too.

**Cause.** The placement group accepts a new proposal once the last is applied, but reports a reservation only at the end of that turn.
A server repeats a forwarded request at each tick. A repeat within that turn found no split for its slot, and reserved another id.
In this run the first id was used, and the second skipped. No answer was wrong.

**Fix.** `SplitPlanner` starts no reservation until the last has been reported.

**Test.** `RepeatedSplitRequestTest` delivers the repeat with the reservation's acknowledgements. Without the fix its shards are 1, 2 and 4.
