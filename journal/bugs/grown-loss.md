# `accept-loss` accepted a larger loss than it had listed

[A cluster epoch](../decisions/cluster-epoch.md) has since replaced the mechanisms of this entry.

**Found by** a model tester's reading. `--shards` named shards, not losses. If the best copy vanished after the listing, the same command resumed from an older one.

**Fix.** The listing's command has a checksum of each shard's missing commits. The command refuses any other loss, and so does each server at cluster version 2, which closes
the gap between the command's own check and its request. Commands with only `--shards` keep working, so each waiting replica also remembers the best copy that it has offered.
If the current one is worse, its description says so, and the id is required.

That memory did not survive a restart, so the hard state now has it, until the recovery finishes. A replica describes a loss only once the record is synced.

**Rejected.** Requiring the id always would break the documented procedure of 1.0.0.

**Cost.** One sync before a loss is listed.

**Limit.** If every waiting replica loses its disk again, no record of the listing is left. That is a new loss, and only `--loss-ids` tells it from the listed one.

**Tests.** checks/bugs/recovery/grown-loss-accepted.py and `StaleSurvivorTest.lossThatHasGrownSinceItsListingIsRefused`, with and without a restart.
