# A consumer that could not reach one leader lost commits

**Found by** a model tester. `changes` was cut off from one server of a healthy cluster for twice the retention, and its cursor expired.

**Cause.** A consumer reports its stall with its reads, so the one leader that it waited for never learned of it, and kept trimming.

**Fix.** A server that redirects a read tells the leader, which suspends the retention and renews the reader's lease. This needs cluster version 2.
Forwarding the pages would also end the stall, but would put replies of up to 9 MiB on the peers' links. It was not tried.

**Cost.** Each redirect keeps a shard's entries up to 3 s longer.

**Tests.** `FeedRetentionTest.consumerThatCannotReachALeaderLosesNoCommit`; checks/bugs/storage/feed-needs-every-leader.py.
