# Each new placement leader restarted the rebuild delay

**Found by** a model tester, from reading. With a new placement leader every minute, a dead server was never rebuilt.

**Cause.** A leader's report table starts empty, and counted each server's silence from its own election.

**Fix.** The leader's answers to the placement group's members list how much of each delay has passed. A successor continues from there,
but first gives every server three report intervals. The time of a zone's outage stays excluded, because the leader does not count it.

**Failed attempt.** The first version changed nothing: before its first reports, the successor took every zone for down, and reset the delays.

**Rejected.** Logging the downtimes would change the replicated state, and so need a finalized upgrade.

**Cost.** A few bytes for each silent server, in three messages a second. A leader that has had no answer since its own start still counts from zero.

**Test.** `RebuildTest.changesOfThePlacementLeaderDoNotRestartTheRebuildDelay`.
