# Damage to any file of a data directory

## Problem

An unsynced copy of a data directory lost its file contents in a power loss. The server read the empty
`identity.properties` as an unknown format version and refused to start, and 7 of 21 shards waited for it.
Only the log and the store had been tested with damage.

## Options for the identity

| Option | Verdict |
|---|---|
| Treat any unreadable identity as an empty disk | Rebuilds a whole server for 57 bytes, and ends a cluster of one server. |
| Ask the seeds for the id and keep the state | Adopts the state of another server or cluster that lost the same files. |
| More copies of the file | An unsynced copy loses all of them together. |
| **A checksum, and the identity in a file name inside `state`** | Chosen. Names survive the loss of contents, and travel with the state that they describe. |

State with no record of its owner at all is quarantined, never adopted. Version 0.1.0 ignores the new line
and the new files, so the format version stays 1.

`format_version=3` is one bit from `format_version=1`. It counts as damage only if the checksum matches the
text with version 1. Every other unknown version is refused.

## Other bugs

| Found by | Bug | Fix |
|---|---|---|
| Review | A sync counter truncated after its epoch read as sequence 0, and proved an old or truncated log of that epoch current. | An inverted copy of the sequence; the higher one counts. |
| Review | RocksDB was opened for writing before its sequence was checked. It deletes the table files that a truncated manifest does not list, so a quarantined single replica could lose them. | A read-only open comes first. |
| `DamagedFilesTest` | With a damaged log, RocksDB had rewritten its manifest before the quarantine. | An existing store is opened last. |
| Review | A directory of another cluster with a damaged `membership` joined through the seed and saved the new membership, before its identity was compared. | The cluster id is compared before the join, and the server id before any write. |
| Review | A flipped bit in a table file stayed latent until the block was read, which could be during another replica's rebuild. | A scrubber. |
| `StoreScrubberTest` | The first scrubber skipped the users' data, because the read-only open listed one column family. The matrix missed it by damaging all table files together. | It opens every column family. |

The counter keeps its file name. Under a new name, the old file would remain, and after a rollback it would prove a
copy from the moment of the upgrade current.

The scrubber's rate and start-up budget are estimates; their cost under load was not measured.

## The `damaged_disk` fault

Its first run failed for an unrelated reason: a healthy server exited with code 70 when its peer was killed. The peer had
accepted a connection, the write of the handshake failed and closed the channel, and setting a socket option then threw on
the event loop. `PeerLinkTest` reproduces it, and it now counts as a failed dial.
