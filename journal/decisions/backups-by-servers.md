# The servers back up a named snapshot to S3, and a restore owns the write mode

A backup and a restore passed through one process: by the published rates, 41 and 84 minutes for 286 GB. `s3://` was taken for a local directory. And a restore
found other writers by reading its own load back from the change feed, with a timestamp scan of all shards for each round of batches.

## Restore

| Before | Now |
|---|---|
| Locking transactions that write only absent keys, and count them in marker keys | Loads without locks, which only the owner of the shards' write mode may send |
| A lease and a feed consumer that fail the restore if anybody else writes | The shards refuse everybody else. |
| A full comparison afterwards, and another before a resumption | None: no other write can have happened, and each load is acknowledged. After an accepted loss, all ranges are loaded again. |
| A resumption compares and loads every range | It skips those in a bitmap, which the first shard's mode carries. |

That deleted `RestoreWriteMonitor`, `LoadCommits`, `ResumedMonitors`, `RestoreMarker`, `RestoreAudit`, `RestoreTransactions` and `BackupLoader`, and 11 scripts of races
that can no longer occur. `RestoreIntervals` stays, with one marker key. Old backups have markers, and neither the feed nor a read-only user's backup sees the write mode.

A paused run must never restrict a cluster that its successor has released. `SetWriteMode` allowed that, because an unrestricted shard accepted any new owner. Every change
after a restore's first now requires a restricted shard. The first is followed by a check that the cluster lacks the keys.

## Who coordinates

| Option | Assessment |
|---|---|
| The command | The least code, but a continuous backup would again need a process of its own that must stay up. |
| Each shard's leader exports its own slots | A striped counter needs other shards, and a leader change or split would divide a half-written range. |
| **The placement leader, with a client in each server** (chosen) | The placement group logs only a job's start and end. A new leader reads the progress from S3 or the write mode. Workers run the code of the local commands. It costs one encoding of each key over loopback. |

## Objects

- **Whole objects of 8 MiB.** Multipart uploads would save requests, but an interrupted one cannot resume on another server.
- **Encrypted in segments of 4 KiB.** JDK 17 uses the AES instructions only in compiled code. With one call for each object it never got there, and 6 MiB took 120 ms instead of 15.
- **No object's contents depend on who wrote it last.** All ranges are of one snapshot, parts have their attempt in the name, and a segment's name has both its ends.
  So a deposed coordinator needs no fencing, and no conditional write. A reader takes the longest chain of segments.
- **`head` exists to detect a missing last segment,** which a listing cannot.
- **A restore verifies everything first,** so it downloads twice. That keeps the promise that a damaged backup writes nothing.

I first loaded this code from the commands' jar, and the servers could not find it: their class path deliberately lacks the tools. It is now the module `probekv-backup`.

## At 1,000 servers

There are 256 ranges, so more servers add nothing. The coordinator has a connection and a thread for each worker, and sends each 10 small requests a second. The changes of a
continuous backup still pass through one server, and a restore to a point in time reads them on every worker. Dividing them by slot is the next step.
