# A lost quorum of a membership that no survivor knows

**Found by** a model tester. A shard lost two disks, and resumed by itself with old values.

**Cause.** Recovery tested only the survivors' memberships for a quorum of lost disks. A membership takes effect when it is appended,
so the lost disks alone can commit its successor: [1, 2, 3] after [1, 2] with the learner 3, or [2, 3, 4] after [1, 2, 3, 4].

**Fix.** `MembershipSuccessors` tests every membership that can follow a known one, and the poll tests the map's. One step is enough:
a second change needs the commit of the first, which would have reached an intact member. A leader no longer reduces two voters to one,
which placement never asked for. Otherwise one lost disk would stop a group of two.

**Cost.** A group now waits for `accept-loss` if any two of four voters lose their disks, except the outgoing and the new one together.
So does a group of two voters that loses one disk while its learner has no state yet.

**Tests.** `StaleMembershipTest.lostQuorumOfAPromotionThatTheSurvivorMissedStopsTheGroup` and `lostQuorumOfARemovalThatTheSurvivorsMissedStopsTheGroup`.
