# `accept-loss` waited for a server that was being removed, or had been

**Found by** a model tester. No documented command brought the shard back, although a copy existed.

**Causes.** A loss is listed only once every member answers. An empty server could not get the id of a member that was being removed, and that removal needed the
stopped group. A surviving log could also list a server that the cluster had deleted since.

**Fix.** A server that is being removed gets its id while the map gives it replicas. After a lost quorum, recovery does not wait for a server that a newer
map lists neither in the group nor in the cluster.

**Why no acknowledged commit can be lost.** Both changes only let a loss be listed; nothing resumes without the operator. The server that rejoins is an
ordinary empty disk. A deleted server had left the group before its disk was released.

**Not fixed.** If every map that shows the removal is lost too, that server cannot be told from one that is down with the missing commits.
`status` names it, and an empty server must be started with its address.

**Tests.** `StaleSurvivorTest.lossIsAcceptedWithoutAServerThatHasLeftTheCluster` and `serverThatIsBeingRemovedGetsItsIdWhileItHasReplicas`.
