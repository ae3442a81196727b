# A short independent check with power losses found no lost or wrong value in sorted runs

A model that wrote none of the code checked `5fc6baf5`. All judgements here are model-labelled. The check is small, because CI needed the machine.

## Method

`journal/experiments/power-loss-test.patch` has the tools. A preloaded library records the content of each synced file and the entries of each synced
directory, and kills the process before a chosen sync, link, rename or unlink. A *power-loss image* is then built from those records:

- Each inode has either its synced or its current names, independently of the others.
- Each overwritten sector has either content, and a file keeps a random prefix of what was appended.

`PowerLossTest` logs and stores random batches on real RocksDB, holds views, releases log entries, and switches to cluster version 3 at batch 30.
After each kill it opens three images. Each must be undamaged, equal a sorted map after a whole number of batches, include every batch that was reported as
durable, and have the acknowledged log entries after it. The next round starts on a fourth image, or on the unsynced files as after `kill -9`.

`power_loss_cluster.py` runs four servers with a 16 MiB cache and a 20 MiB write buffer. Each of eight RESP clients owns 3,000 keys. A transaction adds to two counters,
and writes 24 keys with deletions, plain values, and TTLs of 2 s to 115 days. Every read and snapshot scan must equal the client's own record, and both counters its number of commits.

## Results

| Run | Faults | Checked | Violations |
|---|---|---|---|
| Store, seed 1 | 8 kills, one just before an ingestion | 24 images | 0 |
| Store, seed 2 | 12 kills, each shortly after the start of 300 ms of `ENOSPC` in the store | 36 images | 0 |
| Store, seeds 21 to 25 | 50 kills | 150 images | 0 |
| Store, seed 26 | One kill, in the first start of an empty directory | Up to 3 images | 1 quarantine, see below |
| Cluster, seed 3, with the feed | Power loss of all servers, a split, power loss of one, one emptied disk, the start of a drain | 6,105 commits, 265,515 values, 65 scans | 0 |
| Cluster, seed 4, from `d019e2ef` | Upgrade, split, rollback, upgrade, finalization, power loss of all, the start of a drain. Each change of release was a power loss of all servers. | 6,815 commits, 245,173 values, 55 scans | 0 |
| Cluster, seed 5, with the feed | As seed 3 | 6,645 commits, 299,347 values, 77 scans | 0 |
| Cluster, seed 6 | A split, and two power losses of all servers | 3,613 commits, 171,154 values, 49 scans | 0 |

RocksDB's logs had 318, 114, 378 and 80 ingestions in the cluster runs, and none quarantined a directory. **Only seed 6 reached its final scan.** Seed 3 ended because the script
waited for a sync of a drained server, seed 4 was stopped for CI, and seed 5 met its time limit. Clients of two failed starts of the script were also still running during seed 3. They used the same idempotency keys,
which caused 524 `IDEMPOTENCY_MISMATCH` replies, so not all of its eight clients wrote.

**A crash in the very first start can quarantine an empty state.** Seed 26 stopped after the first segment got its name and before its first frame. `LogRecovery`, which is
unchanged since `d019e2ef`, takes a first segment without a frame for damage. Nothing has been acknowledged then, so nothing is lost. It is not fixed, and `PowerLossTest` fails on it.
That is why the tools are a patch and not part of the suite.

Builds with one deliberate defect show what `PowerLossTest` detects, with seed 11:

| Defect | Result |
|---|---|
| A run's commit is not flushed. | Round 9 lacks durable batches. |
| A start ignores the marker. | Round 6 has a wrong value. |
| The log's segments are not synced. | Round 2 has a damaged log. |
| `SegmentFiles` does not sync its directory. | **Not detected** in 13 rounds. The rename of `last-segment-N` syncs the same directory soon after. |

## Suspicions that reading ruled out

| Suspicion | Why it does not hold |
|---|---|
| A start ingests an old staged file over newer writes. | The name's deletion is synced before the next write. |
| An uncommitted file has the number in the marker. | The number is RocksDB's sequence, which the marker's own write raises. |
| The log is released between a run's flush and its ingestion. | A waiter gets its sequence only after its batch has left the buffer. |
| A batch that exceeds the buffer overtakes a run. | It waits for an empty buffer, and a run's batches leave after the ingestion. |
| A rebuilt filter section misses a key that is moving to RocksDB. | The buffer is read first, and each later iterator is newer. |
| An empty range hides a key of a staged file. | The batch counts as open from the staging until the ingestion. |
| A dropped partition shows an older copy to an earlier snapshot. | That copy expires by the oldest retained cutoff, so the read is refused. |
| The sweeper's deletion uncovers a copy in a partition. | It goes through the checkpoint, which deletes all copies. |
| A split's child has a table without partitions that still hold its keys. | No partition is dropped until the fork is stored. |

One suspicion remains, and has no test. A follower that has not yet learned of a finalization may install a snapshot with expiry partitions. Its directory still says version 2,
so 1.1.0 may open it and overlook those keys. That needs a rollback during or after `upgrade finalize`, which the manual forbids.

## Not checked

- Changes after `5fc6baf5`, including one to the reclaiming of log segments.
- Which operations met `ENOSPC`. The injection covers only the store's writes and links, and the free space that the server reads stays high.
- Stores above about 100 MB: merges in several steps, two merges at once, 64 runs, and rebuilds of filter sections were only read.
- A power loss during a blob collection or `upgrade finalize`, a rolling restart, the end of a drain, backups, the feed's contents, and scans that stay open through a fault.
- Zeroed or reordered pages within an append, and failed syncs. `O_DSYNC` is not modelled, so the `clock` file lost its content in some images.
- That expired keys disappear on time. The clients check only that none disappears early or returns.
