# A running backup took a half-restored cluster for restorable

A model tester interrupted `restore --prefix` on a cluster with a continuous backup. That backup then restored 7,000 of
200,000 accounts and succeeded. It had looked for the restore's marker only at its start and in its snapshot.

`RestoreIntervals` now follows the marker through the changes. `restore` refuses a time at which it existed,
`verify-backup` lists those times, and a single-file backup that would end in one fails. Both readers decode the changes
once more for that.

Stopping the continuous backup was rejected, because it would leave later payments without one. A refusal alone would
also make them unrecoverable after an abandoned restore, so `--allow-partial` accepts such a time.

Tests: `ContinuousBackupTest.timesAtWhichTheClusterHadARestoreMarkerAreFound`,
`checks/bugs/backup/backup-of-half-restored-cluster.py`.

A model tester then restarted a continuous backup during such a restore, and it refused to resume. The check for the marker now
spares a resumed directory, whose changes have the marker's creation: `checks/bugs/backup/resume-refused-during-prefix-restore.py`.
