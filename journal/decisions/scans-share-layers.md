# A scan gets a layer after its first 1,024 writes

Each long scan had a private set of replaced values. Each checkpoint looked up every written key in every set, and stored a marker for each new key.
So 16 scans collapsed 20,000 payments a second (batch-priority.md). Named snapshots already had a chain of layers, where a write costs the same for any number of them (named-snapshots.md).

| Option | Assessment, by reasoning |
|---|---|
| Delete the private sets, and put a scan's initial values into its layer | Those values have no known stamps, include sums of striped counters, and need markers for new keys. Earlier snapshots read through the layer, and would see them. |
| Delete the private sets, and retain nothing before `upgrade finalize` | Release 1.1.0 reads and writes that format. Scans would fail during the rolling restart, which is when they need it. |
| Give a scan a future timestamp, as a named snapshot has | Its transaction may already have read. Each scan would also wait 300 ms. |
| A layer at each replica's latest timestamp | A commit that is in doubt can fall between the scan and its layer, and each replica would need other initial values. |
| One layer for all scans that start together | The sweeper would delete values that expired between a scan and the layer. |
| A layer from the scan's start | Every prefix scan of two pages would cost each shard a range deletion, and stamps on its values. |
| **Private values first, then a layer at the scan's own timestamp** (chosen) | The private set is bounded, and stays the only path for short scans and for release 1.1.0. So it is not deleted. |

## Why a layer in the past is correct

Every commit at or before the scan's timestamp T precedes its start record. When the layer is added, a key is in one of two states:

- It has changed after T. Then the private set has it, and is read first. What the layer later stores for it is never read by this scan, and its stamp hides it from earlier snapshots.
- It has not. Then its stamp precedes T, and the layers treat it as they would for a named snapshot at T.

Each replica decides for itself, and stores the decision in the same batch as its keys. No message or log record changed, so the cost is the same at 1,000 servers.

Two rules were needed. I found both by reasoning, and each has a script in `SnapshotLayersTest` that fails without it. Six seeds of the random model test miss both.

| Hazard | Rule |
|---|---|
| An in-doubt commit got the stamp of a deleted snapshot (../bugs/scan-misses-stamped-commit.md). A layer between the two would hide it. | A write counts as late while the checkpoint's default stamp is at or after it. A stamp therefore always precedes its write. |
| After a layer is dropped, a key's next write has a lower stamp. A new layer before the dropped one would get that key's newer value, and hide the older one from a named snapshot. | No layer is added before a dropped one that still exists. The scan asks again after 1,024 writes. |

Scans take a layer only while 12 of the 39 partitions are free. If named snapshots leave fewer than 4, the oldest scan is dropped. Otherwise a follower without a free partition could wait for a record that follows in its own log.

The 1,024 writes are divided by the number of open scans. I first gave each scan its own, and 16 scans then cost each replica 16,000 lookups at their start. cached-stamps.md has the figures.

## Checks

250 seeds of the model test passed with scans. With the limit lowered from 1,024 writes to 4, so did 100 seeds of the fault simulation from 10000500100. At 1,024, its 12 seeds from 10000500000 add 134 layers.
