# Tombstones from before an accepted loss

**Found by** a model tester's reading, and by a run in which a current voter deleted its replica after `accept-loss`. In seed 500007064155 of
`3923dc48`, a voter never got its replica.

**Cause.** Removals were compared by log index, and indexes repeat after a loss. A tombstone from the lost part of the log seemed newer than every later
membership. It refused to become a replica again, and its `Removed` deleted the replica of a leader that its membership did not list. The orphan timer
compared the map's entry in the same way.

**Fix.** `Removed` has a loss epoch. A replica ignores one of an earlier epoch, and a tombstone yields to a member's message or a fork of a later epoch.
Recovery ignores the memberships of logs from before the best log's epoch. A snapshot of a later epoch replaces a state with higher indexes.

**Cost.** During an upgrade, a group that has accepted a loss ignores the removals that release 1.0.0 sends. Those replicas are deleted later.

**Tests.** `StaleMembershipTest.tombstoneFromBeforeAnAcceptedLossRemovesNoReplicaAndRefusesNoMove` and checks/bugs/recovery/stale-map-deletes-voter.py.
