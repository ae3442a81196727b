# A lost child that no map has leaves its slots without a shard

**Found by** a model tester's script that erases the first server's disk at random moments of a growth, in 1 of 8 runs.

**Cause.** The only replica of a shard split it, and sent a snapshot of the parent to a learner. Its disk was lost before any other server's map had the child.
`accept-loss` resumes the parent from that snapshot, which lacks the child's slots. The map still gives them to the parent, and no server knows the child's id.
Requests for those slots get `UNAVAILABLE` for good, and every group has a leader. The child's data was only on the lost disk, but the listing does not say so.

**Open.** No fix was tried. [A lost split](surviving-child.md) is the opposite case, in which the map is ahead of the parent. Here the placement leader would have to enter
a child without a copy, after it has ruled out that the real one is merely unreported. A mistake in that would create two owners of one slot.

**Test.** `GrowthTest.childIsLostWithItsOnlyReplicaBeforeAnyMapHasIt` is an expected failure.

**Closed** by [no-sole-voter.md](../decisions/no-sole-voter.md): a sole voter gets no learner, and does not split while it has peers.
