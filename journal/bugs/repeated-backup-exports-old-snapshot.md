# A repeated backup to an object store lacked commits from before its command

**Found by** a model tester, in release 1.2.0. After a failed job and a payment, the same command exited with 0, and the restore had 100 instead of 600.

**Cause.** The second job exported the first one's snapshot.

**Fix.** A job exports only its own snapshot. It replaces an incomplete backup of its cluster by a successor, and refuses a complete one; see [owners of objects](../decisions/object-ownership.md). Before finalization it refuses both.

**Not chosen.** Catching up with the feed, as a local backup does, needs a lease from the first job's start, and so a recording feed during every backup.

**Cost.** The ranges of the failed job are written again, and its objects stay. A change of the coordinator still resumes.

**Tests.** `ObjectBackupTest.delayedHeadersOfEarlierJobsDoNotReplaceTheirSuccessor`, and backup/repeated-s3-backup.

**Original script.** backup/resumed-s3-backup-lacks-commits showed the bug before the fix, and holds after it.
