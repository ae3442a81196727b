# A snapshot repeated without end if the log wrapped during each attempt

- **Found by** reading ([raft](raft.md)), and now reproduced in the simulator with slow store reads.
- **Cause.** Each repetition doubled the rate, but only three times, and the link or a disk may be slower still. The entries after the
  snapshot were deleted before it was installed.
- **Fix.** From the fourth attempt, the sender pins those entries until the follower has caught up. The pin ends after 10 s without
  progress, when half of the free space is used, or when the disk is nearly full.
- **Cost.** That server's log exceeds its size limit meanwhile. A follower that is always slower than the writes still cannot catch up.
- **Test.** `SlowPeerTest.snapshotThatTheLogAlwaysOutrunsStillEnds`. It was not run on real processes.
