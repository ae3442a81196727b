# A backlog of large commits exhausted a standby's heap

**Found by** a model tester (KB205; standby/large-commit-backlog-crashes-standby). With one commit of 8 MB on each of 128 shards, the server exited at every start.

**Cause.** A subscription held one whole commit of every shard.

**Fix.** The client library now fetches a commit beyond a shard's credit only when it is next; its tests cover that. The pullers of one server also divide 64 MiB of credit, where each had 32.

**Remaining.** Each puller still holds one commit of up to 9 MiB, and its copies for the shards. That matters only if a standby shrinks so far that many of its up to 32 pullers share a small server.
A shared budget that refuses large pages was considered and not built: a puller with a full window could hold it against the one that the round waits for.

**Tests.** The script showed the bug before the fixes, and holds after them. The division of the credit has no test of its own.
