# A backup whose directory was renamed reported commits that it could not restore

A model tester ran `mv backups backups.old && mkdir backups`. Blocks went to the open file in the old directory, and the
manifest by path to the new one, so `restore` ignored every later commit.

Before and after each manifest write, the open file must still be the one at its path. Otherwise the backup fails, and
can resume at the new path. `ContinuousBackupTest.renamedDirectoryFailsTheNextSync` covers it too.

That fix missed single files, where a run published another run's partial file (`rotated-file-publishes-other-backup.py`).
The rename now has the same check.

Tests: `checks/bugs/backup/rotated-directory-loses-commits.py`.

A model tester read that `--continuous a/b/c` did not sync the new directories `a` and `b`. It now does. No test shows it.
