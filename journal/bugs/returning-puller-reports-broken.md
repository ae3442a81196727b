# A puller whose route returned reported a false `BROKEN`

**Found by** a model tester (standby/returning-puller-reports-broken). A puller could not reach the primary for 190 s, while a follower worked for it. When its route returned,
the state was `BROKEN` for about a second, which cancelled a promotion with "start a new standby".

**Cause.** The follower had advanced the shared lease past the puller's cursor, and every expired cursor was fatal.

**Fix.** An expired cursor is fatal only if the standby still needs it: the puller has a current control, whose applied timestamp is not beyond its own. Otherwise it subscribes again at that timestamp.

**Not chosen.** The puller could subscribe again whenever the control has passed it, which would also skip a backlog that has not expired. But two running pullers could then restart each other.

**Cost.** A real gap may be reported one attempt later.

**What remains**, by reading. After a shorter outage the puller replays its backlog, and a `SnapshotCopier` that returns after the first copy may fail alike.

**Test.** `StandbyPromotionTest.pullerWhoseRouteReturnsAfterASpareHasPassedItsCursorIsNotBroken` failed with `BROKEN`. The original script holds.
