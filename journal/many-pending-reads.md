# Many pending reads blocked the servers

A model tester started 90,000 single reads of locked keys in one transaction. Other clients' commands took up to 8 s.

**Cause.** The coordinator, the detector and the shard search a transaction's calls and waits linearly, for every message.

**Fix.** The coordinator runs 256 requests of a transaction at a time, and queues the others. That bounds all of those searches, for clients of any
release. The deadlock detector sees the queued requests as intents.

**Cost.** One round trip to the shards for each 256 reads.

**Test.** `PendingCallsTest.manyPendingReadsRunAFewAtATimeAndAllGetAReply`.
