# Readers of large commits refused each other without end

**Found by** a model tester, in release 1.2.0 and after it. With commits of 600 KB over 6 shards, 80 `FEED.READ` readers got at most 26 of 960 commits in 30 s.

**Cause.** A commit needs a page of each of its shards, and each page was reserved by itself under one limit. Every reader held some, none got all, and each refusal started it again.

**Fix.** The limit admits only new holders. A holder may continue to three times the limit, and the oldest to four times, which was already the bound for a sole holder. So one always finishes.
A refusal also closes the idle sessions that hold large pages, which an absent client kept for 10 s.

**Not chosen.** Privileging only the oldest holder guarantees progress, but one reader at a time. It was not measured.

**Cost.** None: the bound in sum is unchanged.

**Tests.** `LargePageBudgetTest.holdersCanCompleteTheirCommitsAndTheOldestIsRefusedLast`. The earlier test asserted the refusal of a holder, which was the bug.

**Original script.** clients/feed-readers-starve-each-other showed the bug for its tester, and holds after the fix.
