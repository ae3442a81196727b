# A restore succeeded with a damaged temporary file

A model tester deleted one file in `--temp-dir` and flipped a bit in another. `restore` succeeded with missing keys and
a wrong value, because the load and the comparison read the same unchecked files.

Each chunk now ends with a running CRC-32C, which is checked before it is decoded. The number of chunks and the last
checksum stay in memory, so a missing, truncated or exchanged file fails the restore too. `--resume` then sorts again.

Tests: `ContinuousBackupTest.damagedTemporaryFileIsAnError`,
`checks/bugs/backup/damaged-sort-file.py`.
