# A paused restore wrote to the cluster after its resumption had succeeded

A model tester paused `restore`, finished it with `--resume`, deleted 200 keys and continued the first process. It wrote
up to 185 of them again, and recreated the marker. Its batches had no condition.

Each run now stores a random id in the marker. Every batch reads it under a shared lock, which costs one more round trip.

Tests: `checks/bugs/backup/superseded-restore-writes.py`.
