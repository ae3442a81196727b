# The feed copies a commit's bytes, and a lease keeps only what is unsaved

**Problem.** Each replica decoded a commit's writes, built a second list without stripes and floors, and encoded it. The entry then lived
as four objects until the checkpoint sorted and encoded it again. A read with a prefix decoded every write, and inserted each entry into a tree.

## Change

The loop appends an entry in its stored form to a chunk buffer, through the write cursor. The checkpoint copies the buffer. Commits with
logical writes, a long wait or over 4 KiB still take the general path into the same buffer.

Chunks are no longer sorted. Readers of 1.1.0 need only that the last entry has the highest timestamp, so that one is moved to the end.
The stored format is therefore the same, and needs no cluster version.

| Alternative, not built | Why not |
|---|---|
| Keep a reference to the `WriteList`, and encode off the loop | The collector would copy three objects a commit, and a leader would encode twice. |
| Point into the Raft log | The log has aborted prepares, is shared by all shards, and is not in a snapshot. |

Shares of the servers' CPU samples at 8,000 payments a second, from one profile each. Other changes lie between the two, and the first was saturated.

| Thread | Before | After |
|---|---|---|
| Loop | 2.0% | 1.5% |
| Read threads | 1.2% | 0.6% |
| Store writer | 0.7% | 0.1% |

## Blob files

Leveled compaction of the metadata rewrote the chunks, and was 6.3% of the servers' samples at 12,000 payments a second. Values from 8 KiB on now go to blob
files at the flush, and compaction moves only their keys. In the same run with them, those compactions were 0.2% of the samples and flushes rose from 0.5 to 1.2%: about 9 µs a payment less. That is one profile each.

Blob files needed three things that tables had: verification, a place in the size metric, and a bound on garbage. RocksDB's collector rewrites the oldest quarter
of the files at every compaction, which for a queue are the next to be deleted. `BlobCollector` turns it on only while half of the bytes are garbage, as when
a quiet shard's chunks outlive those of a replica that has left. A shard with under about 400 commits a second has smaller chunks, which stay in tables.

## Leases

A lease kept an hour of commits, whatever its backup had saved: 1.9 GB a copy after 230 s in an earlier study. A backup now sends the timestamp
that it has synced with each read, and the lease's renewal logs it once a minute, so no log entry is added. A replica drops a segment that every
lease has saved and that is older than the retention and than 60 s. The feed of a current backup is thus about two minutes instead of 60.
`FeedRetentionTest` checks that a saved commit goes, and that an unsaved one survives a restart.

The cost is that an older copy of a backup directory can no longer resume within the hour. It is refused with the gap.
