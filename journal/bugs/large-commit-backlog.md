# A backlog of large commits exhausted the heap of each coordinator

**Found by** a model tester, in release 1.2.0. With 8 MiB on each of 64 shards and heaps of 512 MiB, the servers exited 4 times, and the quorum was lost twice. A standby had the same fault.

**Cause.** A page has at least one whole commit, and the merger asked every shard at once. `FEED.READ` refused such a backlog for good. A later change let it alone ask the shards to defer large commits.

**Fix.** Every subscription defers them. A cluster of version 3 ignores that request, so `FeedFetcher` also discards such a page, and keeps the timestamp before it as the shard's position. A job reads at most 16 MiB ahead, and `HeapBudget` bounds the number of continuous jobs.

**Not chosen.** Failing a job after some coordinators have died on it still loses the quorum first. At first every empty, truncated page counted as deferred. That would have read the backlog of a selective prefix one shard at a time, so a page now says it.

**Cost.** Each commit beyond its shard's credit takes a round trip of its own, and before finalization is sent twice. A subscription still has a credit of at least 32 KiB for each shard: 128 MiB at 4,096 shards.

**Tests.** `FeedMergerTest.largeCommitIsNotKeptUntilItIsNextEvenIfTheShardSendsIt`, `HeapBudgetTest`, and resp/feed-backlog-on-many-shards.

**Original script.** backup/large-commit-backlog-exhausts-heap showed the bug before the fix, and holds after it.
