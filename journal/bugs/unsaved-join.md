# A power loss just after a join stopped the placement group

**Found by** a model tester. Server 3 joined and became a voter, power failed within a second, and 3 returned with an empty disk. The group waited for 3, whose join waited for the group.

**Cause.** Without a leader, only a saved map can give an empty server its id. Maps were saved once a second, while the group's log already named the server.

**Fix.** A map with a new server is saved before any loop sees it, and a leader adds only servers of its own map. A placement replica takes a join from its own log,
not from the answer to its next report. So a follower also has it if the leader's disk is lost too.

**Cost.** Each join blocks loop 0 of every server for one save of `membership`.

**Tests.** `BootstrapperTest.mapWithANewServerIsSavedBeforeTheCallReturns` and `GrowthTest.placementReplicaSavesAJoinWithoutTheAnswerToItsReport`.

**Later.** Only the placement group's members block now; see [no-sole-voter.md](../decisions/no-sole-voter.md). The second test moved to `MembershipTest`.
