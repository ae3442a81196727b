# A returning server made others exit as replaced

**Found by** a model tester. Server 4 was down while the loss of disks 1 and 2 was accepted. When it returned, both exited with code 70, and their shards stopped.

**Cause.** A new disk claims a number above the records of the members that it asks. Only server 4 had the lost disks' last numbers, and no surviving log
named it. Its records then looked like those of a successor.

**Fix.** An accepted loss skips incarnation numbers as it skips terms: [the epoch is in their high bits](claim-numbers.md#records-at-servers-that-were-not-asked).
A child that is forked again inherits the number. No message changes, so servers of 1.0.0 order these numbers correctly too.

**Rejected.** A loss epoch in `Fenced` stops the exit, but the returning server would still refuse the new disks. Its records also travel in vote replies, appends and snapshots.

**Cost.** One more round for the first recovery of each lost disk in an epoch, which needs the members again after the catch-up.
Replicas that finished such a recovery under 1.0.0 keep their low numbers.

**Tests.** `QuorumLossTest.recordsOfAServerThatMissedTheAcceptanceReplaceNoProcess`, `recovery/returning-incarnations-stop-quorum` and `recovery/repeated-fork-stops-server`.
