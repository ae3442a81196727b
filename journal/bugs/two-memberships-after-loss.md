# One accepted loss resumed two memberships

[A cluster epoch](../decisions/cluster-epoch.md) has since replaced the mechanisms of this entry.

**Found by** `StaleSurvivorTest.lossThatHasGrownSinceItsListingIsRefused`, after other fixes had changed its timing. A leader lacked an entry that an earlier one had committed after `accept-loss`.

**Cause.** The last copy, on server 6, had the voters [4, 5, 6], and the map had [4, 3, 2]. Servers 4 and 6 are a quorum, so all began to catch up, and 5 and 6 elected a leader.
Once server 3 had caught up, it was the best copy, as the lowest id of equal logs. Without 6, the map's voters were no quorum, so 3 replaced the voters, and a second group resumed.

**Fix.** The decision counts every holder of the best log, so a catch-up cannot turn it into a replacement.

**Not examined.** Servers whose maps differ can still decide differently. No model tester has tried this fix.

**Test.** That test, unchanged.
