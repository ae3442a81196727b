# A growing shard kept two replicas for 30 minutes

**Found by** a model tester, who killed a joiner between the append of its promotion and its acknowledgement.

**Cause.** The map still showed one voter and a dead learner, so the planner started a move to that one voter. The promotion committed when the joiner returned.
No leader reduces two voters to one, so the move lasted until its timeout, and kept the planner from adding a third.

**Fix.** A move ends when its target has fewer voters than a new plan would keep, as it does [when the group lacks one of them](drain-stalls-on-obsolete-move.md).

**Test.** `GrowthTest.groupGrowsAfterItsSecondVoterCrashedDuringThePromotion`.
