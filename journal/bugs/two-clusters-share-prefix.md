# Two clusters both reported a backup to one prefix

**Found by** a model tester, in release 1.2.0. The restore had the second cluster's keys, while the first one's job succeeded.

**Cause.** `header` was read before the snapshot, and written unconditionally after it.

**Fix.** It is written with `If-None-Match`, and then read back; see [owners of objects](../decisions/object-ownership.md).

**Cost.** A few reads for each job, and one every 30 s for a continuous one.

**Tests.** `ObjectBackupTest.secondClusterCannotReplaceTheHeader`, `S3ObjectStoreTest`.

**Original script.** backup/two-clusters-share-prefix showed the bug before the fix, and holds after it.
