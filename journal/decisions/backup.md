# Backup

A backup must be consistent across shards under load, and restore into a cluster of any size.

| Option | Assessment |
|---|---|
| RocksDB checkpoints on each server | Parallel and cheap. But shards checkpoint at different log positions, so a restore would have to resolve prepared transactions and repartition. Not built. |
| One snapshot scan through the client (chosen) | Consistency comes from the scan, and TLS and roles apply unchanged. The file is independent of the disk format. It is a single stream. |

One running CRC covers all blocks, so a dropped, repeated or reordered block fails like a flipped bit.
Restore reads the file twice, so that damage at its end writes nothing.

## Ranges and changes

The single stream would have taken 2.5 hours for 2 billion keys, and started again whenever any server failed. It also could not
restore to a time between two backups.

| Option | Assessment |
|---|---|
| Parallel scans at one timestamp | A pin is a RocksDB view in one process, so any restart still ends the whole backup. |
| Pins on every replica | A follower keeps no replaced values, so each pin needs a log record and a pause of its applier. A rolling restart ends it anyway. Not built. |
| Each range at its own timestamp, plus the [feed](change-feed.md) (chosen) | A failure repeats one range, and an interruption none. A file is a continuous backup that stops once it is restorable, so both have one format and one restore. |

It needs the feed although an operator has set no retention, hence leases. This replaces the backup's ten attempts and its one pinned snapshot.

| Choice | Alternative, and why not |
|---|---|
| A restore computes each key from the files | Replaying commits into the cluster needs exactly-once adds, writes hot keys millions of times, and leaves nothing to compare with. |
| A manifest with the durable length | Without one, a truncated last file looks like a crash, and a restore silently loses its commits. |
| TTLs are reduced by the elapsed timestamps, less 1 s | Not reducing them would bring back every key that expired since the snapshot. The cost: a forward jump of the cluster's time shortens them. Shard time has no such jumps, but differs by shard, and the feed does not carry it. |

Measurements, with docs/backup.md's method:

| Change | Result |
|---|---|
| The earlier command | 29.9, 31.0, 29.1 s. Its documented 66 s came from a busier machine. |
| 3, 6 and 12 ranges at once, with Zstandard level 1 | 14.9, 15.0, 14.0; 10.3; 9.2, 7.5 s. Payments' p99 in a typical second: 20, 40 and 70 ms. The default was first 4 a server, and is now 1. |
| Compression | 2.37 to 1.76 GB; the values are mostly random. Its time was not measured alone. |
| Syncing the file as it grows | Every backup, the earlier command's too, had ended with a second in which payments' p99 was 190 to 450 ms: the final sync shared their disk. Now at most 35 ms, and 13.8, 13.2, 12.7 s. |
| Restore: 12 ranges on different shards, and a parallel comparison | 82.9 s to 26.6, 24.5, 29.7 s: about 3 s to verify, 19 s to load and 4 s to compare. |

The restore's goal was 15.5 s, and is missed. The servers spend about 250 CPU-seconds on three copies either way, which is 16 s of 16 CPUs. Less
needs a path around transactions and the log, such as ingesting files.

`bin/bench-backup restore` on a quiet machine then compared two ways to write only absent keys, in alternating runs:

| Batch | Restore, s | One server's CPU-seconds |
|---|---|---|
| Lock and read the keys, then commit (kept) | 29.9, 27.6, 31.5 | 81, 87, 87 |
| One commit with a condition for each key ([patch](../experiments/backup-conditions.patch)) | 30.5, 29.9, 29.2 | 79, 84, 78 |

The guess that the extra round mattered was wrong. The backups before those six restores took 13.2 to 17.8 s.

## TTLs after a jump of the cluster's time

A restore subtracted elapsed timestamps from each TTL. A cluster that restarted with its clocks 30 minutes ahead kept its 10-minute records,
and its restore dropped them. The missing rule: timestamps measure time only while a shard keeps logging.

| Option | Assessment |
|---|---|
| The command measures time with its own monotonic clock | It knows nothing of the time for which it was stopped, so an hour of expired keys could return. |
| Each reply carries the shard time | A backup that catches up reads old commits with today's reading. |
| The feed records the shard time every second | Exact, but a day of 3,200 shards is 276 million readings in the restore's memory. |
| The feed records each period of over 500 ms between two logged timestamps (chosen) | A shard with TTLs logs a cutoff every 100 ms, so periods are rare. The cost: a failover makes a restored TTL late by its length. |

A period's entry is at its start, not its end: a restore to a time within the jump must see it too. Its retention counts from its end, or
an outage longer than the retention would expire the cursor of a consumer that had missed nothing.

## Scans

The feed can move a range forward to a later timestamp, but not back to a scan's. Scans therefore have [their own mechanism](scan-restarts.md),
which a backup's ranges also use.
