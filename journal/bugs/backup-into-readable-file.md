# A backup was written into a file that others could read

A model tester prepared an empty `FILE.partial` with mode 0666, and `backup` published it. The mode passed to `open`
applies only to a new file. Numbered files and `manifest.tmp` were opened in the same way.

Every file that starts empty is now deleted and created anew, so a descriptor or link that someone prepared gets no
data. A partial file is resumed only if it has the owner and mode of a new file in its directory. Changing its mode was
rejected, because it closes no open descriptor. Comparing with 0600 was rejected, because some mounts force another mode.

Tests: `ContinuousBackupTest.preparedFilesReceiveNoData`, `partialFileThatOthersCanReadIsNotResumed`,
`checks/bugs/backup/readable-partial-file.py`.
