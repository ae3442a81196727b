# Scans that ended during a failover kept their snapshots

**Found by** a model tester: 21 of 986 scans under faults lost their snapshots, because ended scans filled the shard's 16.

**Cause.** A release goes to every replica once, and followers dropped it. Each new leader also protected every inherited snapshot for another 25 s.

**Fix.** Each replica remembers a snapshot's last lease message, and a new leader continues from it and from the lease's age.
Repeating the release until a leader confirms it would need a new reply from every shard. A release that no replica receives frees its snapshot for others after 25 s.

**A restart or split forgot which scans had ended.** The same tester then lost 6 of 250 scans: every inherited snapshot counted as running for 25 s. And a new
scan replaced ones that were only changing their coordinator. Storing suspensions would miss the second case, and a release that a crash swallows. So a leader now
counts toward the 16 only the scans of which it has had a message, and replaces another only 30 s after its suspension, or at 64 snapshots. After such
faults a checkpoint can therefore make four times the lookups, for up to 2 minutes.

**Tests.** The cases of `ScanRestartTest` for inherited and resumed snapshots; `ScanRestartTest.scanThatEndsDuringAFailoverReleasesItsSnapshot`; checks/bugs/core/lost-release-keeps-snapshots.py.
