# A scan missed a commit that was in doubt until a named snapshot was deleted

1. A transaction is prepared at T. A scan chooses a timestamp after T, and waits for the outcome.
2. The replica passes a named snapshot at S, after the scan's timestamp, and writes a checkpoint. The next checkpoint's default stamp is S.
3. The snapshot is deleted. The commit at T is then no longer late for any snapshot, so it gets the default stamp S.
4. The scan ignored every value whose stamp was at or after its timestamp, and so omitted the key.

The bug was found by reasoning. `SnapshotLayersTest` reproduces it for a pin and for a retained snapshot.

| Option | Assessment |
|---|---|
| Lower the default stamp when a snapshot is deleted | The writes that the checkpoint already has would need their own stamps. Stored values keep the stamps of deleted snapshots in any case. |
| **Only named snapshots read stamps** (chosen) | A stamp orders a write against the kept snapshots, and against no other timestamp. A scan's earlier values already cover every later write, so the comparison could only do harm. |

A model tester later showed it on release 1.2.0 (`leads/dropped-snapshot-hides-commit-from-scan`): 2 of 3 scans lacked the key there, and 0 of 5 with this fix.
A scan with a layer reads stamps again, so `SnapshotLayers.isLate` also counts a dropped snapshot while it is the default stamp. That covers a follower that applies the deletion and the commit
between two checkpoints, which is what `aScanWithALayerHasACommitThatWasInDoubtUntilALaterSnapshotWasDeleted` does.
