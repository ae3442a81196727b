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

**Fix.** A leader of two voters commits a learner's incarnation before it promotes it. Recovery does not count a learner of two voters whose replica has never
finished a recovery, if an intact voter has its present claim with the number 1. It needs cluster version 2, because a leader of 1.0.0 does not wait.

**Why no acknowledged commit can be lost.** Suppose that 3 was promoted. Then both voters had synced an incarnation of 3, with a number of at least 1, that had finished its recovery.
The intact voter refuses the number 1 for any other continuity id. So the present claim is that incarnation, whose disk has kept everything, and would show the finished
recovery. Hence there was no promotion, every commit needed both voters, and the intact one has it.

**Wrong guess.** Every learner seemed to have a recorded claim already. A founding voter that misses its removal, and is added again, has the number 0, which nobody records.
The leader now logs the number 1 for it.

**Rejected.** An intact voter that led the last term also proves that there was no promotion, but that does not cover the loss of the leader's disk.

**Limit.** A learner that also reboots before its first recovery ends has a higher number, and counts as lost. Its disk may be a copy from before a promotion.

**Tests.** `GrowingGroupTest` has an old disk, an empty disk of either voter, and the former voter.
