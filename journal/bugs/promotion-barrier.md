# A learner that could not have been promoted stopped its group

**Found by** reading the limits of [successor-quorum.md](successor-quorum.md) and [absent-learner.md](absent-learner.md). Three cases remained:

- Before `upgrade finalize`, one lost disk stopped two voters that had a new learner.
- At any version, so did one lost disk and a learner that had rebooted during its first recovery.
- Before `upgrade finalize`, three voters waited for a dead learner after a power loss.

**Cause.** A leader can promote a learner without any other voter's knowledge. Recovery ruled that out by incarnation numbers and vote records, which release 1.0.0 does not keep,
and which cannot tell a twice-started learner from an old copy of a promoted one.

**Fix.** A learner is added with a joint membership in which every voter stays. Its quorums are the usual majorities. A leader of 1.0.0 or later ends a joint membership, and
commits that, before it promotes anyone, and it does so only for a learner that has recovered and caught up. So the membership is a barrier that a rollback cannot bypass, and it needs no new format.
Two voters always get it, and three get it at cluster version 1. It replaces the logged incarnation of a learner of two voters.

**Why no acknowledged commit can be lost.** A promotion exists only after a majority of the voters has synced the barrier's end. Recovery hears from every voter, and the lost disks
are no majority. So if every reported membership with the learner is a barrier, there is no promotion, and the learner has counted in no quorum and asked for no vote.

**Rejected.** A new component of `Membership` would be dropped by 1.0.0. Requiring both old voters until the promotion has committed would stop a restarted group that no longer knows of that commit.

**Cost.** One more commit for each such promotion. While a barrier lasts, the slower follower's entries are not batched.

**What remains.** Once the barrier has ended, the voters wait for the learner at cluster version 1. It was running one round trip earlier, and a leader of 1.0.0 may have promoted it, so that it may lead.
The same holds for a learner that 1.0.0 added. The voters' disks are the same whether or not that has happened.

**Tests.** `GrowingGroupTest.groupResumesWithOneEmptyDiskAndAnInterruptedLearner`, `learnerIsNotPromotedWhileAVoterHasTheBarrier`, and the two cases of `AbsentLearnerTest` at the first cluster version.

**Wrong guess.** The first test withheld the learner's snapshot, and passed without the fix: the learner already had its target, and finished from the surviving voter.

Tests that need a voter to miss a promotion now stop it after the barrier's end. The scripts wait for the leader's new log line.
