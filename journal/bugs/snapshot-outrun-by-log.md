# A snapshot repeated without end if the log wrapped during each attempt

- **Found by** reading ([raft](../decisions/raft.md)), and now reproduced in the simulator with slow store reads.
- **Cause.** Each repetition doubled the rate, but only three times, and the link or a disk may be slower still. The entries after the
  snapshot were deleted before it was installed.
- **Fix.** From the fourth attempt, the sender pins those entries until the follower has caught up. The pin ends after 10 s without
  progress, when half of the free space is used, or when the disk is nearly full.
- **First attempt.** The pin kept the shared log itself, with every other group's entries, so the log exceeded its limit. It now copies only its group's entries
  to an `EntrySpool`: the newest 2 MiB in memory, so that a slow store cannot keep the follower behind, and the rest under temporary keys that a start deletes.
- **Rejected.** Throttling the group's writes needs no space, but lets one slow follower stop a shard that has a quorum.
- **Cost.** The entries are written twice. A follower that is always slower than the writes still cannot catch up.
- **Tests.** `SlowPeerTest.snapshotThatTheLogAlwaysOutrunsStillEnds` and `logDoesNotGrowWhileItOutrunsSnapshots`. It was not run on real processes.
