# A move back to a former member erased its tombstone

**Found by** a model tester, on server processes with only `kill -9` and moves. A server returned with a replaced membership, two former
members elected it, and the shard had two leaders. Acknowledged writes vanished, and `status` was healthy afterwards.

**Cause.** A learner replaced its tombstone by an empty hard state before it had any state. It then answered recovery requests without
a membership, and after a crash it had no trace of the group. For a child of a split it even counted as an intact disk that had missed the fork.

**Fix.** The hard state keeps the tombstone's removal in `ReplicaHistory` until the new replica has recovered. The replica answers with that
membership, and a restart without a state restores the tombstone. A replica over a tombstone never counts as one that missed a fork.
A recovery also asks the map's members whenever the map is newer than every known log.

The same mistake was in the poll: a tombstone's reply stayed valid after another reply had shown that its server was added again.
An old disk with such a tombstone counted as intact. That reply is now discarded.

**Cost.** Some tens of bytes in each hard state.

**Tests.** `StaleMembershipTest.interruptedMoveToAFormerMemberKeepsItsTombstone` failed with "election safety", and
`tombstoneOnTheOldDiskOfAVoterDoesNotCountAsIntact` resumed without a commit. See also [move-simulation.md](../decisions/move-simulation.md).
