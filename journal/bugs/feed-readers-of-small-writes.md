# Readers of commits with many small writes exhausted a server's heap

**Found by** a model tester, in release 1.2.0 and after it. With 12 commits of 90,000 writes, 40 `FEED.READ` readers ended a server of 512 MiB within seconds.

**Cause.** There were two. A session kept its commits decoded, at about ten times the size that the budgets count. And a new subscription had the full credit of 1 MiB a shard until the one thread that also encodes
the replies had given it its share. The report named only the first, and with that fixed the server still exited: a histogram had 466 MB of byte arrays, the whole backlog for each reader.

**Fix.** A session keeps encoded entries, and decodes one timestamp at a time into its reply. A subscription starts with the least credit, and the shares count the sessions that are opening.

**Cost.** A new session's first pages have 32 KiB.

**Tests.** `FeedMergerTest.subscriptionWithASharedBudgetReadsLittleUntilItHasItsShare`.

**Original script.** clients/feed-readers-exhaust-heap showed the bug before the fix, and holds after it.
