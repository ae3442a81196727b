# Plain overwrites filled every disk for good

A model tester overwrote 600 MiB of keys on disks of 1 GiB, and 2 GiB on the 6 GiB that the sizing guide advises. Every replica filled its disk, and refused writes even after a restart.
For the same reason a follower never caught up by snapshots, and a move freed nothing. Deleted large values were never reclaimed at all.

| Cause | Fix |
|---|---|
| A new run is one file that spans all keys, so the smallest step of a merge was the whole store. A step that did not fit was dropped in silence. | [Every step is bounded](../decisions/bounded-merges.md), and a skipped one is logged. |
| A reclaim assumed that its step writes nothing. | A step's bound counts every input file that no range deletion covers. |
| The merge of all runs waited for a tenth of the store, and ran at a fixed rate. | Its threshold and rate follow the free space, and writes wait for it when little is left. |
| Garbage was counted in keys, or at the new value's size. | The writer reads the old size of a few replaced keys, and the scan after a start sums bytes. |
| A merge under an open view reset the estimate, although it kept the garbage. | That part counts again once the view is closed. |
| Any successful step reset the delay after failures, and a pending reclaim blocked other merges. | Each purpose has its own delay. |
| `BlobCollector` checked no free space. | It waits until the live blobs fit in half of it. |

No stored format changes. The cost is in the decision's tables.

Tests: `BoundedMergeTest`, `FullDiskTest`, `GarbageLedgerTest`, and `SortedRunsTest.spaceOfLargeValuesAmongManySmallOnesIsReclaimed`.

| Original script | Result |
|---|---|
| `storage/overwrites-fill-disk-permanently`, `storage/large-values-never-reclaimed` | Showed before the fix, and hold with it |
| `storage/move-fills-source-disk` | Holds: the store shrinks from 702 to 439 MiB, and the free space stays above 214 MiB. |
| `storage/catch-up-fills-follower-disk` | Showed with the first version of the fix, and holds now. |

These scripts list the table files and then read their sizes, which fails if a merge deletes one in between. The copies that ran count such a file as empty.
