# `accept-loss` waited for a server that was being removed, or had been

**Found by** a model tester. No documented command brought the shard back, although a copy existed.

**Causes.** A loss is listed only once every member answers. An empty server could not get the id of a member that was being removed, and that removal needed the
stopped group. A surviving log could also list a server that the cluster had deleted since.

**Fix.** A server that is being removed gets its id while the map gives it replicas. After a lost quorum, recovery does not wait for a server that a newer
map lists neither in the group nor in the cluster.

**Why no acknowledged commit can be lost.** Both changes only let a loss be listed; nothing resumes without the operator. The server that rejoins is an
ordinary empty disk. A deleted server had left the group before its disk was released.

**If every map that shows the removal is lost too,** `status` names that server, and an empty one must be started with its address. No protocol can do without that step.
Take voters 1, 2 and 3, with 3 stopped. In one run, 1 is replaced by 4 and removed, and 2 and 4 lose their disks. In another, 1 and 2 commit, 1 stops, 2 loses its disk, and a new server 4 starts.
Every running process has the same disk and gets the same messages in both. In the second, only one disk is lost, and resuming without server 1 would lose acknowledged commits. So only the operator
can say that its disk is gone, and the empty server does so. checks/bugs/operator/accept_loss_waits_for_removed_server.py first expected recovery without it. It now checks the refusal, the status, and the recovery with it.

**Tests.** `StaleSurvivorTest.lossIsAcceptedWithoutAServerThatHasLeftTheCluster` and `serverThatIsBeingRemovedGetsItsIdWhileItHasReplicas`.
