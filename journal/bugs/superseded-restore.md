# A paused restore wrote to the cluster after its resumption had succeeded

A model tester paused `restore`, finished it with `--resume`, deleted 200 keys and continued the first process. It wrote
up to 185 of them again, and recreated the marker. Its batches had no condition.

Each run now stores a random id in the marker. Every batch reads it under a shared lock, which costs one more round trip.

At first all runs shared one lease id, so a superseded run ended its successor's lease (`superseded-restore-ends-lease.py`).
Now only a successful run ends it; see [lease-of-resumed-restore.md](lease-of-resumed-restore.md). A marker of 1.0.0 has no run id and other counters,
so that release must finish its own restore; the error and the changelog say so.

Tests: `checks/bugs/backup/superseded-restore-writes.py`.

A model tester also resumed a restore whose earlier run was still loading. The first comparison took that run's batches for an application's writes,
and asked for a new cluster (`resume-blames-earlier-run.py`). A resumed run now stores its id before that comparison, so a refused one stops the earlier run too.
