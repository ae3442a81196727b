# One unwritten version stopped a loop's cache eviction

A model tester found it on server processes, in two forms. Both ended in `OutOfMemoryError`.

- A shard with expiring keys lost its majority, and another shard of the same loop kept taking writes.
- Clients read uncached values of 1 MiB beside 20 small writes a second, with no fault.

## Cause

The version cache evicts in order, and stops at the oldest version that the store lacks. A replica checkpointed early only for the
size of its own changes, and periodically only if it had applied an entry. The expiry sweeper deletes without an entry, so
a shard without a leader never wrote those deletions. Loads appended to the cache whatever its size.

## Fix

- `ShardData.needsCheckpoint` looks at the age of the replica's oldest change in the cache, whoever aged it and whatever made it.
- While eviction is blocked and the cache is above its capacity, no uncached key is added for a request, not even an absent one.
  The loads wait in `KeyLoader`'s bounded queues, and resume when a checkpoint is written.
- A shard requests one checkpoint at a time. With a stalled store, each tick used to add a callback.

## Cost

Heavy uncached reads cause one small checkpoint per half of the cache. If a store stalls until the cache is full, requests for
uncached keys wait for it, or for the leader's handover after 3 s.

## Tests

The three cases of `CacheBoundTest` fail without the fix. `checks/bugs/core/sweeper-blocks-cache-eviction.py` and
`cold-reads-exhaust-heap.py` show it on processes.
