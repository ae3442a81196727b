# A failed sync left a hole in the log, which the next reboot found

A model tester made one `fdatasync` of a log frame fail on each of three servers in turn. Each restarted and looked healthy. After a reboot of all, each
quarantined its state, so no copy was left (`reports/failed-fsync-then-reboot`).

Linux marks the pages of a failed write-back clean. The next start read the frame from the page cache and synced the segment, which wrote nothing.
Later frames followed it, and an invalid frame with a valid successor is damage.

| Option | Assessment |
|---|---|
| **Write the last frame again, from the bytes that were verified, and sync it** (chosen) | Only one frame is ever unsynced. If it was durable, the same bytes replace it, so a power loss during the write harms nothing. It costs one frame's write at each start. |
| Read the last segment with `O_DIRECT` | Not built. Some file systems refuse it, and others answer from their own cache. |
| Drop the last frame after a failure | Not built. A failing disk cannot record that the sync failed, and a frame that was acknowledged must stay. |

The other synced files:

| File | Finding |
|---|---|
| `synced-sequence` | A start already writes both blocks again. A failure after its first rename skipped the directory's sync; that is fixed. |
| Spare segments | A failed sync on a nearly full disk was repeated, and its success was believed. The file is now deleted and filled again. |
| `membership`, `identity.properties` | Each attempt writes a new file. A start did not sync a rename that preceded a crash, and now syncs the data directory. |
| RocksDB's files | A file is referenced only after its sync has succeeded, and each start writes a new manifest. |
| `DiskSpace.rethrowUnlessFull` | It took any error for a lack of space while under 256 MiB were free, so `EIO` was retried for ever. It now needs the message of `ENOSPC` or `EDQUOT`, or under 1 MiB free. |

A hole that release 1.2.0 has already left before its last frame is not repaired.

The simulator's disk has a failed sync now (`SimDisk.crashAtFailedSync`). `SharedLogTest.frameWhoseSyncFailedLeavesNoHoleAfterARestartAndAPowerLoss` fails without the fix,
and `DiskSpaceTest` covers the errors. The original script showed the bug before the fix, and holds with it.
