# One bulk delete under a snapshot exhausted the memory or the disk

A model tester deleted 20,000 values of 60 KB in one transaction under a named snapshot. Each replica's resident memory rose from 395 to 2,884 MiB, and again at each start
(`storage/snapshot-delete-exhausts-memory`). With larger values, or open scans, the copies filled the disk instead (`storage/bulk-delete-fills-disk`).

The loop charges a checkpoint only for the keys, since it does not know the size of an uncached value. So only the store's writer can bound the copies, and it did not.

## Memory

Values of up to 64 KiB went into the checkpoint's atomic batch, and so did all values of a layer that no earlier checkpoint had listed, as a scan's usually is.
Now only counters do, because a late add changes them and must not be replayed.

A crash can then leave values in a partition that the stored state lists as free, and a later layer would inherit them.

| Option | Assessment |
|---|---|
| Delete unlisted partitions when a replica opens | Release 1.2.0 would not do that after a rollback, and would answer wrongly. |
| List the new layer first | After a crash the replay would add it a second time. |
| **List a dropped layer before all snapshots in that partition first** (chosen) | No snapshot reads it, and any release deletes it at its next checkpoint. |

## Disk

A checkpoint's copies have a `CopyBudget`: a third of the spare space. Beyond it the writer stops copying, and stores the layer and all older ones as dropped in the same batch,
also for a shard that is splitting off. A scan with such a layer, or with private values that do not fit, is omitted likewise. The placement leader then drops a named snapshot everywhere, as before.

A view can show that batch before the loop hears of it. So the writer first raises `lostTimestamp`, and a reader checks it after it has opened its view.
It is never reset: a first design did that at the checkpoint's end, and a split in between would have given the child an incomplete layer.

Cost: a snapshot is dropped up to a write buffer earlier on a nearly full disk. No format changes.

`SnapshotLayersTest` has a crash before the atomic batch, the six combinations of snapshot, scan, cluster version and split, and its model with large values.
The first script holds with a peak of 575 MiB. The second already held for scans, since they share layers, and now holds with `MODE=snapshot`, where 1,918 of 2,048 MiB end up free.
