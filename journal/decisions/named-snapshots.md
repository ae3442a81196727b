# Named snapshots store a stamp in each value, and replaced values in layers

A settlement needs the balances at a cut-off, for days, from many workers. Replicas already kept the values that they replace for long scans
(scan-restarts.md). That mechanism fails this use in five ways:

| Retention for scans | Why it cannot hold seven days |
|---|---|
| Each snapshot has its own copy of each replaced value, and a marker for each new key. | A payment creates two keys. Seven snapshots would add 14 keys to each payment on each replica. |
| Each checkpoint looks up every written key in every snapshot. | A hot counter is looked up seven times a second for a week. |
| It starts in the past, from the leader's undo log. | That can fail, and a scheduled cut-off cannot be repeated. |
| The values are under the shard's id, so a split copies them, up to 128 MiB. | The snapshot is lost beyond that. |
| No expiry partition is deleted while a snapshot might have one of its values. | All 24 fill up, and later values are deleted one by one at 50 µs each. |

## Options

| Option | Assessment |
|---|---|
| A RocksDB checkpoint on every replica | Free for writes, but a move or rebuild must send it, and compaction makes it a full copy. |
| Write to a new partition after each snapshot | Free for writes, but every current read and scan pays for each snapshot. |
| One history partition with all versions of a key | No limit on the count. But a deletion must scan and delete key by key, which frees a full disk too slowly. |
| A chain of layers, with a marker for each new key | Independent of the count, but it doubles the keys that a payment stores: an estimated 8 µs of 76. |
| **A chain of layers, with a stamp in each value** (chosen) | A new key costs 8 bytes and one lookup in the key filter. The stamp also says whether the old value was already moved, so no layer is read for a write. |

## Design

- **The timestamp is in the future.** The placement leader picks one 300 ms ahead, and every shard logs the catalog. A leader confirms only when its
  clock has not passed the timestamp, and no earlier leader's prepare is undecided. A deposed leader applies outcomes ahead of its log, so
  without the second condition it could pass the timestamp before it has the catalog. If a shard is late, the lead doubles.
- **Layers are partitions of the data,** ordered by slot. Splits copy nothing, and moves, sorted runs and the key filter cover them without new code.
  A replica has 39. One that has none free stops applying its log until a dropped one is empty.
- **The loop only lists the writes that cross a snapshot,** which it knows from the cached entry's timestamp. The store's writer reads the stamp and moves the value.
  The value table never sees a stamp.
- **Adds commute, so one can be applied after a later one.** It is then also added to the layers' values. Everything else is ordered by its lock.
- **Reads need no pin or lease.** Once a leader has checkpointed all commits up to the timestamp, any view of its store has the snapshot. A page is one call to one shard.

Scans and named snapshots share the hook before each write, the read of a view with its earlier values, the page builder and the read queue. A scan
keeps its private set of values. Its timestamp is in the past, so values written since then have no stamp for it; it may cover one slot; a shard may have
64 of them; and release 1.1.0 must read that format during an upgrade. I meant to replace it, and did not. scans-share-layers.md later limited it to a scan's first writes.

## Bugs that the model test found

`SnapshotLayersTest` compares a replica with a list of commits. The fault simulation passed 16 seeds with all three bugs in place.

| Bug | Rule |
|---|---|
| An expired value moved to a snapshot whose time had not come, and hid a later write. | A layer without a cutoff of its own has no value that has expired by now. |
| A commit that was in doubt for 10 s replaced a value that had already moved to a layer. I found this by reasoning, and the test confirmed it. | Nothing expires from the store while a prepare before a passed snapshot is undecided. |
| The move read the last checkpoint, while the same batch replaced the value with a commit that the snapshot has. | A move skips any checkpoint that crosses a snapshot. |

## At 1,000 servers

A change of the catalog is one message and one log entry for each of 4,000 shards, and a creation has two changes. While a snapshot exists, the
placement leader asks each shard for its sizes every 10 s: 400 messages a second, of up to 3 KB. Without a snapshot nothing is sent, and a write tests one field.
