# A drain stalled behind a move that could not finish

**Found by** runs of a model tester's script, `recovery/drain-returns-during-incoming-move`. In one of three runs of all scripts,
the drain still had one replica after 60 s.

**Cause.** A group has the voters [1, 2, 3, 5], and both 1 and 5 are drained. No receiver is idle, or a new placement leader has no
report of one yet. The planner then only drops the fourth voter: its target is [1, 2, 3], without a receiver. Meanwhile the group's leader
completes its earlier directive, and removes 1. The new target now needs a drained server as a learner, which the leader refuses.
The planner checked only a move's receiver, so it kept this move for its timeout of 30 minutes.

**Fix.** A move ends when the group lacks a voter that the move was planned to keep. That also covers a dead server in place of a drained one.

**Wrong guesses.** `chooseJointSuccessor` has no part. The refusal of an inactive server is right: without it, the obsolete move
copied the replica back to the drained server.

**Test.** `StalledMoveTest.moveIsReplannedIfAnEarlierDirectiveRemovesOneOfItsTargets`. Its first version passed without the fix, because the
placement leader was drained too, and its successor planned anew. The script alone held in ten runs before the fix, so the cause comes from
reading and from that test, not from the log of a failed run.
