# A failed start changed the sync counter's verdict

**Found by** a model tester. After one failed start, an old copy counted as intact, and a shard with two lost disks resumed without a commit.
After a reboot and one failed start, an intact disk counted as lost.

**Cause.** The log overwrote the counter when it opened, long before the replicas had recorded the loss. It also set the epoch before the sequence.

**Fix.** For an old log the counter holds a sequence that no log reaches, until every loop has synced its replicas' records. The other writes
are ordered so that a crash after any of them leaves the same verdict.

The same mistake was in three more places. An I/O error or a replacement cleared the epoch, and with it the evidence against older copies.
A start on an empty directory lowered the sequence below theirs. A replica whose fork was stored, but not yet its hard state, was not marked.

**Cost.** None while running. The counter file has 8 more bytes, which release 1.0.0 ignores.

**Tests.** `SyncCounterTest` ends a start after each write. `SupersededDiskTest.startThatEndsBeforeItsFirstSyncKeepsTheEvidenceOfAnOldDisk` covers the replicas.
