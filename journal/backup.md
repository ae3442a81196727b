# Backup

A backup must be consistent across shards under load, and restore into a cluster of any size.

| Option | Assessment |
|---|---|
| RocksDB checkpoints on each server | Parallel and cheap. But shards checkpoint at different log positions, so a restore would have to resolve prepared transactions and repartition. Not built. |
| One snapshot scan through the client (chosen) | Consistency comes from the scan, and TLS and roles apply unchanged. The file is independent of the disk format. It is a single stream. |

One running CRC covers all blocks, so a dropped, repeated or reordered block fails like a flipped bit.
Restore reads the file twice, so that damage at its end writes nothing.

The single stream is the known limit; docs/backup.md has its speed. A fleet needs scans of slot ranges in
parallel at one timestamp, and a restore that writes to many shards at once.
