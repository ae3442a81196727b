# The version cache

Replaced by [the value table](value-table.md).

## Problem

Three needs overlap: a read cache (a RocksDB get costs 5 to 13 µs in the preliminary study), a
write-back buffer (a put costs 7 µs, and a hot merchant is written 10,000 times a second), and recent
versions for snapshot reads. At 100,000 payments a second each server applies 400,000 writes a second.

| Option | Estimate | Verdict |
|---|---|---|
| Versions as RocksDB keys | 84 µs a payment in puts, plus compaction of dead versions | Over the whole budget. |
| A cache library, with version objects on the heap | 4 objects a write that live for seconds: over 50 MB/s for the collector to copy | Pauses would take the p99. |
| One append-only ring of byte arrays per loop, hash-chained by position | No object per key | Chosen. |

Only the last was built. No cache library offers eviction that waits for a checkpoint together with
version chains, which is why this one is our own.

## Consequences

- A checkpoint is a list of positions, one per changed key. The store's thread sorts and copies them.
- Eviction is first in, first out. A key that is only read is fetched again once per turn of the ring.
- History lasts as long as the ring does: memory, not time, bounds it. A scan therefore pins a RocksDB
  snapshot plus the earlier values of the few keys that changed since its timestamp.
- Adds commit out of timestamp order, so a version keeps its delta and the largest timestamp that its
  value includes. A read walks back to a version wholly before it, and sums the visible deltas.
- A follower does not load the value that a blind write replaces. After a leader change, a snapshot
  from before that write fails with `UNAVAILABLE`.
