# Three needless errors and waits, at a start and in `accept-loss`

Model testers found all three. None lost data.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A crash in the very first start quarantined an empty state. | The first segment gets its name before its first frame, and a log without a frame counted as damaged. | A first segment that is all zeros, with no record of a synced frame, is deleted. The check for a store without a log still applies. | `ServerStorageTest.firstStartThatEndedBeforeItsFirstFrameIsNoDamage` |
| An empty server waited 10 s for a paused seed. | It asked one seed at a time, and waited for each. | An unanswered request stays open while the next seed is asked, half a second later. A shorter timeout would never join through slow seeds, and asking all at once would multiply the polls before `init`. | `checks/bugs/operator/paused-seed-delays-join.py` |
| A server that refused a second operator's plan logged an independently accepted loss. | A plan took the path of a peer's map. | Only a peer's epoch is a conflict. | `ClusterEpochProcessTest.refusedPlanOfASecondOperatorIsNotLoggedAsAnAcceptedLoss` |
