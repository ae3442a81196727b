# A crash during a checkpoint left wrong values in a named snapshot

**Found by** a model tester, in the unreleased fix of [the bulk delete](bulk-delete-under-snapshot.md), which writes a snapshot's values outside the checkpoint's atomic batch.

**How it showed.** Both cases need a `kill -9` between those writes and the atomic batch.

- `storage/crashed-copy-leaks-into-later-snapshot`: the server restarted with little space and dropped the snapshot. The next snapshot had 9,402 of 30,000 keys that were deleted before it.
- `storage/crashed-copy-hides-key-from-snapshot`: a key was written twice within the checkpoint, with two snapshots. The older snapshot lost the key.

**Causes.**

- `dropLayer` forgot a layer that no write had passed since the last checkpoint, and did not delete its partition. The crashed checkpoint's values were still there when the next layer took the partition.
- A value that was written and replaced within one checkpoint also went outside the batch. After the crash, the later layer had a value of the key while the earlier one had none.

**Fix.** Only a value that was read from the last checkpoint is written separately: it is the key's oldest one, so a replay writes the same. The others are already bounded by the loop's limit on unwritten bytes, so the batch stays bounded. A dropped layer always leaves a reservation, whose partition the next checkpoint deletes.

**Tests.** `SnapshotLayersTest.crashLeavesNoLaterValueOfAKeyWithoutItsEarlierOne` and `valuesThatACrashLeftInADroppedLayerReachNoLaterSnapshot` failed before.
