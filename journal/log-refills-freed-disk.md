# The log took all freed space, and the server never resumed

- **Found by** a model tester. After 600 MiB were freed, a follower's log grew to 640 MiB and the disk was full again, without any load.
- **Cause.** The log resumes before RocksDB does, and leaders sent their backlog at once. The store then had no space to flush, and the log
  cannot shrink without a flush.
- **Fix.** While the disk is within its reserve and unreleased entries keep the log from shrinking, a follower refuses entries that are
  already committed. It still learns the commit index, replaces a divergent suffix and takes entries that await its acknowledgement,
  because it may need those to release its log.
- **Cost.** On such a disk, a lagging follower catches up by about one segment for each flush. It waits for space if a group without a quorum pins the log.
- **Tests.** `SlowPeerTest.nearlyFullDiskTakesABacklogOnlyAsFastAsItsStoreFlushes`, `checks/bugs/storage/log-refills-freed-disk.py`.
- **Still open.** The script showed the bug again in one of two runs of all scripts on a busy machine. The cause is not traced. A guess is
  that the entries accepted before the next reading of the free space exceed the reserve. The script is an expected failure.
