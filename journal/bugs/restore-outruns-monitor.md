# A restore outran its own reader of the change feed

- **Found by** a model tester: with 64 shards and 1 GiB free, a restore of 96 MiB failed with "the cursor is beyond the retention".
- **Cause.** The restore reads its own load from the feed to find deletes. A shard deletes unread entries beyond its share of the disk.
- **Fix.** After each MiB for a shard, the load waits until the reader has passed the start of that MiB.
- **Cost.** The load is no faster than the reader. That was not measured. A share of only a few MiB can still overflow.
- **Test.** `checks/bugs/backup/restore-outruns-monitor.py`.
