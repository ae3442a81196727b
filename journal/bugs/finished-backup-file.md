# A resumed backup truncated a file that was declared final

A model tester killed a continuous backup just after it had created its second file. The manifest still had an earlier
length of the first, so the resumed backup truncated it, and a copy taken in between had a gap.

The file is now synced and the manifest written before the next file is created. Writers wait for those syncs, once in
256 MiB.

Tests: `ContinuousBackupTest.nextFileExistsOnlyAfterTheManifestHasTheFinalLengthOfThePrevious`,
`checks/bugs/backup/finished-file-changes.py`.
