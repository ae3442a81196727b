# One lost disk stops a group that has just got its second voter

**Found by** the seeds -857 and -544 of `bin/simulate raft`, which do not converge.

**Cause.** Voter 1 has committed the membership [1, 2], and loses its disk before its next message tells 2 so. A leader sends an entry before it has synced it.
So 2's log is the same if 1 lost the promotion in a crash, and went on committing alone. Recovery cannot rule that out, and stops the group. `accept-loss` resumes it with every commit.

**Open.** No fix was tried, because the window is one message, and a wrong change to this rule loses commits.
An only voter could sync a promotion before it sends it, and mark it so. A follower with that entry would then know that nothing was committed without it.

**Test.** `GrowingGroupTest.firstVoterLosesItsDiskAfterThePromotionOfTheSecond` is an expected failure. The seeds still fail.

**Closed** by [no-sole-voter.md](../decisions/no-sole-voter.md): no group gets a second voter any more.
