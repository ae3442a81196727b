# A backup that failed at its start kept its lease

A model tester started backups while a shard had no quorum. The other shards granted each lease, and 64 of them refused
every later backup. The request was outside the block that releases the lease, and is now inside. The failing command
waits up to 30 s longer for that.

Tests: `checks/bugs/backup/failed-start-leaks-lease.py`.
