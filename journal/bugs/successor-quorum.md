# A lost quorum of a membership that no survivor knows

**Found by** a model tester. A shard lost two disks, and resumed by itself with old values.

**Cause.** Recovery tested only the survivors' memberships for a quorum of lost disks. A membership takes effect when it is appended,
so the lost disks alone can commit its successor: [1, 2, 3] after [1, 2] with the learner 3, or [2, 3, 4] after [1, 2, 3, 4].

**Fix.** `MembershipSuccessors` tests every membership that can follow a known one, and the poll tests the map's. One step is enough:
a second change needs the commit of the first, which would have reached an intact member. A leader no longer reduces two voters to one,
which placement never asked for. Otherwise one lost disk would stop a group of two.

**Cost.** A group now waits for `accept-loss` if any two of four voters lose their disks, except the outgoing and the new one together.

**Tests.** `StaleMembershipTest.lostQuorumOfAPromotionThatTheSurvivorMissedStopsTheGroup` and `lostQuorumOfARemovalThatTheSurvivorsMissedStopsTheGroup`.

## A new learner is no lost disk

Seed -1315 of `MoveSimulation` showed that one old disk stopped the voters [1, 2]. Their empty learner 3 counted as a second lost disk, and two are a quorum of [1, 2, 3].

**First fix.** A leader of two voters committed a learner's incarnation before the promotion, and recovery did not count a learner whose first claim an intact voter had.
That needed cluster version 2, and failed for a learner that had rebooted. The [promotion barrier](promotion-barrier.md) has replaced it.

**Rejected.** An intact voter that led the last term also proves that there was no promotion, but that does not cover the loss of the leader's disk.

**Tests.** `GrowingGroupTest` has an old disk, an empty disk of either voter, and the former voter.
