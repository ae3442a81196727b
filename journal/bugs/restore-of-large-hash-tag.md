# A restore ran out of heap on one hash tag's changes

A model tester wrote 300 MB under one tag during a continuous backup. Changes are divided only by slot, and `RangeReader`
loaded a whole bucket. It now loads the least keys that fit 16 MiB, and reads the bucket again for the next ones.

That made the time quadratic in one tag's changed data. A bucket above 16 MiB is now divided once, at sampled keys, into up to 4,096 parts of about 4 MiB.
The passes remain for a part that is still too large. Merging sorted runs was rejected, because it holds a value and a file for each run.
The division reads the bucket twice, and needs its size again in the temporary directory. `ChangeBucketsTest` checks the parts' sizes.
`ContinuousBackupTest.changesOfOneHashTagBeyondOnePassAreMergedInKeyOrder` checks the result.

Tests: `checks/bugs/backup/restore-hash-tag-heap.py`.
