# Scans that ended during a failover kept their snapshots

**Found by** a model tester: 21 of 986 scans under faults lost their snapshots, because ended scans filled the shard's 16.

**Cause.** A release goes to every replica once, and followers dropped it. Each new leader also protected every inherited snapshot for another 25 s.

**Fix.** Each replica remembers a snapshot's last lease message, and a new leader continues from it and from the lease's age.
Repeating the release until a leader confirms it would need a new reply from every shard. A release that no replica receives frees its snapshot for others after 25 s.

**Tests.** `ScanRestartTest.scanThatEndsDuringAFailoverReleasesItsSnapshot`; checks/bugs/core/lost-release-keeps-snapshots.py.
