# Three set-ups failed after fixes of the product

A full run on `958dcd69` passed everything else, in 849 s.

| Script | Cause | Change |
|---|---|---|
| `outcomes/paused-upgraded-server-applies-twice` | A restarted server bound its RESP port after `cluster start` had returned. | [That change is undone](commands-at-a-starting-server.md). |
| `operator/dead_learner_blocks_power_up` | It took a 503 from `/ready` for the start of a move, which was [a bug](stopping-server-and-readiness.md). | It kills the learner once a MiB of its snapshot is sent, and requires that it was not promoted. It held 10 of 10. |
| `recovery/commit-by-lost-acknowledgement` | A follower must sync an entry within 0.12 s, which now takes two `fdatasync` calls. Beside eight writers with `fsync`, the set-up failed alike in 2 of 4 runs on the disk and 0 of 4 in memory; on an idle disk in 0 of 10. | Its files are in memory. A preloaded library makes its stall, so the disk's speed is no part of the trigger. |

A first repair of the second script polled the gauge of recovering replicas, and passed the next full run (`4b451e7f`, 860 s). A model reviewer found it weaker: that gauge is a second old,
so the move could finish unnoticed. The learner now dies 0.3 s before the voters instead of with them. No limit, workload or verdict changed, and the reviewer found the third script as strict as before.
