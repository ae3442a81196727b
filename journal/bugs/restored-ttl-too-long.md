# Restored TTLs were too long, and expired keys returned

A model tester found three causes on server processes.

| Trigger | Cause | Fix |
|---|---|---|
| A shard has no quorum | The feed marked every gap between logged timestamps as idle, although shard time stops only for a restart. | The first entry after a gap starts with the leader's two clocks. Only the part that shard time skipped is idle. |
| A commit waits for a lock on another shard | The store counts a TTL from the prepare, and a restore from the commit. | The entry has the time between them. A restore subtracts it, and a consumer does from 2 s on, so that ordinary commits stay exact. |
| A shard gets its first key with a TTL | A scan computes TTLs from the last cutoff, and a shard without such keys logged none. | A cutoff precedes the first prepare with a TTL, and more follow while it is undecided. |

The timestamps of the prepare and the commit alone would be wrong: a restart with later wall clocks between them would drop a live key.
Cutoffs alone, the first version, gave replicas different values, which a model tester saw in replays. So cutoffs only bound the difference of
the timestamps. Replicas still differed after an outage during the wait, because a leader applies an outcome ahead of its last cutoffs.
An entry therefore also has the rest of the timestamps' difference. A consumer subtracts the sum, which is equal on all replicas of this release,
and a restore only the bounded part.

A write that replaces a striped counter is now recorded by its own shard, which knows when its TTL started.

A restore's safety margin was the whole documented second, so the age of a cutoff could exceed that. It is now 750 ms.

## Limits

The first fix needed cluster version 2, because 1.0.0 refuses its command. At version 1, an ignorable component of `RaiseCeiling` now carries the two clocks
(`UnfinalizedRestoredTtlTest`). A leader that still runs 1.0.0 logs and marks the gap as before.

## Tests

Four cases of `RestoredTtlTest` fail without the fixes. `checks/bugs/backup/ttl-after-quorum-loss.py`, `ttl-after-lock-wait.py` and
`ttl-from-stale-cutoff.py` show them on processes.
