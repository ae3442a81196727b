# A member that missed a trusted recovery kept the old incarnation

**Found by** reading, and shown by a model tester. A server moved to another machine with `trust-disk` while a member was down. Much later,
its former directory and sync counter formed a quorum with that member, and a commit was lost.

**Cause.** Only recovery requests and appends to learners carried incarnations, and two followers exchange no messages.

**Fix.** A leader repeats its records in its appends until the follower has synced them. Vote replies carry the voter's records, for a member
that returns and is elected. A member that has had no contact with any other since the recovery cannot know of it.

**Cost.** About 10 bytes for each recorded server, in vote replies and the first appends of a term.

**Test.** `SupersededDiskTest.memberThatMissedATrustedRecoveryLearnsItsIncarnation`, with the member as follower and as leader.
