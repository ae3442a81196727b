# `accept-loss` accepted a larger loss than it had listed

**Found by** a model tester's reading. `--shards` named shards, not losses. If the best copy vanished after the listing, the same command resumed from an older one.

**Fix.** The listing's command has a checksum of each shard's missing commits. The command refuses any other loss, and so does each server at cluster version 2, which closes
the gap between the command's own check and its request. Commands with only `--shards` keep working, so each waiting replica also remembers the best copy that it has offered.
If the current one is worse, its description says so, and the id is required.

**Rejected.** Requiring the id always would break the documented procedure of 1.0.0. Only the replicas' memory would not survive their restart.

**Limit.** A command without ids accepts a grown loss if the waiting servers have restarted since the listing. Nothing then records what the operator saw.

**Tests.** checks/bugs/recovery/grown-loss-accepted.py and `StaleSurvivorTest.lossThatHasGrownSinceItsListingIsRefused`.
