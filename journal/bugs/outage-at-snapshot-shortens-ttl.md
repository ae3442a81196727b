# An outage at the snapshot shortened the TTLs of a backup

**Found by** a model tester, in release 1.2.0. After 25 s of downtime the source had the TTLs 994 s and 19 s. The restore had 967 s, and lacked the second key.

**Cause.** An idle period's entry is at its start, which preceded the snapshot, where the backup began to read the feed.

**Fix.** Before it asks for the snapshot, a job writes its lease's resolved timestamp to `head`, if that is absent. Until the first segment, every coordinator reads the feed from there, and keeps only the idle periods up to the snapshot. The format is unchanged.

**Not chosen.** The report's idea, a second timestamp in the header, fails in its own script: the crash precedes the header, and the next coordinator's timestamp follows the outage.

**Cost.** None.

**Tests.** `ObjectBackupTest.laterCoordinatorReadsTheFeedFromBeforeTheSnapshot`.

**Original script.** backup/outage-at-snapshot-shortens-ttl showed the bug before the fix, and holds after it. Both have 994 s and 19 s.
