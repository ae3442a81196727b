# A restore ran out of heap on one hash tag's changes

A model tester wrote 300 MB under one tag during a continuous backup. Changes are divided only by slot, and `RangeReader`
loaded a whole bucket. It now loads the least keys that fit 16 MiB, and reads the bucket again for the next ones.

The time is therefore quadratic in one tag's changed data. Merging sorted runs would be linear, and was not built.
`ContinuousBackupTest.changesOfOneHashTagBeyondOnePassAreMergedInKeyOrder` checks the result.

Tests: `checks/bugs/backup/restore-hash-tag-heap.py`.
