# A limited user backed up a half-restored cluster

**Found by** a model tester, in release 1.2.0. The backup and its restore succeeded with 3,856 of 100,000 accounts.

**Cause.** The only sign of an incomplete restore is its marker key, which the user's patterns removed.

**Fix.** `UserKeyFilter` selects the marker for every user, in scans and in the feed. Only an admin can write under that prefix, so no user's data leaks through it.

**Not chosen.** A flag in each page would need the write mode's history, which the feed lacks.

**Cost.** A limited user sees one more key during a restore.

**Tests.** `AccessGuardTest.pagesNameTheirKeyFilterAndKeepTheMarkerOfARestore`.

**Original script.** access/limited-backup-of-half-restored-cluster showed the bug before the fix, and holds after it.
