# The log took all freed space, and the server never resumed

- **Found by** a model tester. After 600 MiB were freed, a follower's log grew to 640 MiB and the disk was full again, without any load.
- **Cause.** The log resumes before RocksDB does, and leaders sent their backlog at once. The store then had no space to flush, and the log
  cannot shrink without a flush.
- **Fix.** While the disk is within its reserve and unreleased entries keep the log from shrinking, a follower refuses entries that are
  already committed. It still learns the commit index, replaces a divergent suffix and takes entries that await its acknowledgement,
  because it may need those to release its log.
- **Cost.** On such a disk, a lagging follower catches up by about one segment for each flush. It waits for space if a group without a quorum pins the log.
- **Tests.** `SlowPeerTest.nearlyFullDiskTakesABacklogOnlyAsFastAsItsStoreFlushes`, `checks/bugs/storage/log-refills-freed-disk.py`.

## Second fix

With three copies of the script on four CPUs, 6 of 12 runs still ended with no free space and a log of about 640 MiB. The first fix acted only
within the reserve, and had three gaps, whose shares were not measured: the free space was read every 100 ms, accepted entries
were written whatever it was by then, and each deleted segment withdrew the refusal although the next one was unreleased.

- **The general rule** is the log's own limit. While committed entries that await the store keep the log above it, followers take no entries and leaders
  refuse prepares. Each replica reports whether it has such entries, so a group without a quorum stops no other.
- Releases are requested at half of the limit, so a working store has flushed before it is reached.
- A server takes a backlog only while under 16 MiB is unsynced, and reads the free space at each new segment. A deletion no longer withdraws the request.
- **Failed attempt.** Enforcing every limit failed 53 simulations, whose logs of 16 to 256 KiB are smaller than one entry. Writes wait only above 32 MiB, a server's least limit.
- **Cost.** A follower with a stopped store leaves the quorum at the log's limit, and no longer only when the disk is full.
- **Tests.** `SlowPeerTest.followerWithAStalledStoreKeepsItsLogWithinTheLimit`. The script held in 12 of 12 runs under the same load.
