# Reads of the store off the event loops

## Problem

Cache misses, scan pages, the expiry sweeper and snapshot chunks read RocksDB on a loop. With 1 ms reads, one read of
10,000 uncached keys stopped every payment and heartbeat of that loop for 10 s. One seek over 5 million tombstones took
1 s. The sweeper read 1.3 MB/s a shard whatever was written.

## Design

Loading is a prefetch into the version cache. Every existing read stays synchronous and correct without it, and counts
`cache_blocking_reads_total` if it had to go to the disk. The options that were not kept were rejected on paper.

| Option | Assessment |
|---|---|
| Make every read asynchronous | The lock table reads counters while it grants, and applies are ordered. Cached reads would pay too. |
| Pin loaded keys until their call ends | No fallback, but a second memory account and a lookup on every write. |
| Prefetch, and load once more after a lock wait | Kept. |
| RocksDB's `multiGet` | Its Java call gives no control over parallelism or bytes. Sixteen threads each read 16 keys instead. |
| A compaction filter for expiry | The Java API accepts only native filters. |
| An index by expiry time | A second write and delete for every idempotency record, and it would have to follow splits. |
| A sweeper whose budget follows the expiring bytes written and deleted | Kept. |

- A read that overlaps a write could cache an old value, or delete a new one, if that write is checkpointed and evicted
  first. A result is therefore used only if the cache has evicted nothing since the read began. That costs writes nothing.
- The heap's Bloom filter keeps deleted keys, so expiring records saturate it. Up to 64 misses of a call also try
  RocksDB's own memory before they use a thread.
- A follower waits for an entry's counters and meanwhile loads those of the next 256 entries.
- An overwritten value is loaded for open snapshots, but an apply never waits for it. Without it, such a snapshot is refused.

## Measurements

`probekv bench --interference NAME`, three servers with one loop and 1 GiB of heap, before and after this change. The
32-core machine had a load average of 55 to 90 throughout, so only large ratios and counts mean anything; each row is one
run. Reads of table files were delayed by 1 ms with a preloaded library in the first two rows, where 2 million keys had
16 MiB of version cache and 64 MiB for RocksDB. Elections are those of one server during the run.

| Load, beside 500 payments/s | Before | After |
|---|---|---|
| `large_gets` | p99 21 s, 5 elections, 4 reads done | p99 121 ms, no election, 52 reads done. Without that load p99 was 77 ms. |
| `random_gets` | p99 2.7 s, 2,303 payments refused | p99 334 ms and none refused after 20 s of warm-up. With the 5 s of all other runs: p99 5.1 s, 3,228 refused. |
| `scans_after_deletes` | p99 1.8 s, 16 elections | p99 34 ms, no election |

In the better `random_gets` run the loop ran for 35% of the time and waited for a CPU for 54%, and no read blocked it. The
worse run was slow from its first second, at a load average near 90. The row needs a quiet machine.

| Space, beside 100 payments/s | Before | After |
|---|---|---|
| `ttl_writes` on one shard for 120 s | Grew to 734 MiB | Between 90 and 290 MiB, with no trend |
| 5 million deletes, without and with compaction on tombstones | 120 MiB after 85 s; a scan took 1.3 s | 7 MiB; a scan took 11 ms |

## Mistakes

- On six shards `ttl_writes` showed no difference, because six old sweepers together exceeded 5 MB/s.
- The tombstone collector was first set on the metadata column family. Latency passed without it; only the store's size showed it.
- A coordinator resends a read after 600 ms. The copies filled the queue, and their refusals failed reads that were nearly done.
