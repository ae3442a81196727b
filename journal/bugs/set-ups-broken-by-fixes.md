# Three set-ups failed after fixes of the product

A full run on `958dcd69` passed everything else, in 849 s.

| Script | Cause | Change |
|---|---|---|
| `outcomes/paused-upgraded-server-applies-twice` | A restarted server bound its RESP port after `cluster start` had returned. | [That change is undone](commands-at-a-starting-server.md). |
| `operator/dead_learner_blocks_power_up` | It took a 503 from `/ready` for the start of a move, which was [a bug](stopping-server-and-readiness.md). | It waits for the same state in the metric of recovering replicas. |
| `recovery/commit-by-lost-acknowledgement` | A follower must sync an entry within 0.12 s, which now takes two `fdatasync` calls. Beside eight writers with `fsync`, the set-up failed alike in 2 of 4 runs on the disk and 0 of 4 in memory; on an idle disk in 0 of 10. | Its files are in memory. A preloaded library makes its stall, so the disk's speed is no part of the trigger. |

No limit, sleep, workload or verdict changed.
