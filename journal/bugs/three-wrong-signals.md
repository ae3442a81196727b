# Three decisions rested on a signal that meant something else (KB213, parts of KB217 and KB218)

**Found by** model testers.

| Script | Wrong signal | Fix | Test |
|---|---|---|---|
| `transactions/batch-snapshot-scan-unpaced` | A batch user's page went to the lane for scans only if its transaction had pinned a snapshot, which the scan of a named one does not. | Any scan marks its transaction. | `BatchPriorityTest`: 3,335 pages a second beside payments before, against a limit of 1,938 |
| `history/result-marks-merchant-blocked` | Only `+OK` counted as a commit, so one with `RESULT` never cleared its keys' suspicion of being locked. | Any reply but an error counts. | `JobEntryTest` |
| `replication/transfer-leader-without-leader` | The map's last known leader was taken for the current one. | That server's latest report must list the shard. | `RequestedTransferTest` |

**Open in KB217:** `FEED.READ $` waits 30 s for a shard without a leader. Starting its timer at the arrival would fail a healthy server's first command, which must open a client and can take over 1 s.
**Open in KB218:** the commit that stores a decline counts as `committed` in the metrics and the slow log.
