# A deposed coordinator recreated the snapshot of an ended job

**Found by** a model tester, in release 1.2.0. The next command on that prefix exited with 0 and wrote nothing.

**Cause.** A paused coordinator asked for the snapshot after its successor had deleted it. A complete backup counted as resumable while any snapshot had its name.

**Fix.** A complete backup of another job is always refused. The placement leader refuses the snapshot of an ended job, and a snapshot must have the header's timestamp to resume.

**Cost.** None. While a continuous job still runs, such a snapshot can be created, and expires after a day. Nothing reads it.

**Tests.** `BackupJobTest.deposedCoordinatorCannotCreateTheSnapshotOfAnEndedJob`.

**Original script.** leads/deposed-coordinator-leaks-snapshot showed the bug before the fix, and holds after it.
