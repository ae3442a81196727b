# One loop's snapshot values counted for every loop

A model tester replaced 80 MB under one hash tag on a server with 8 loops and 1 GiB free. The named snapshot was dropped at 7% of the free space (`standby/uneven-loops-drop-snapshot`).

`SnapshotSpaceMonitor` multiplied its loop's bytes by the number of loops. It now sums the loops' gauges. Only a loop with at least its share of that sum drops a snapshot,
because any other would drop one after another and free nothing.

`NamedSnapshotTest.valuesOnOneLoopDoNotCountForTheOthers` shows it. An older test there relied on the factor of two loops, and now has half the free space. The original script holds.

The same tester's second case is open: one start with all wall clocks far ahead deletes the snapshots (`reports/fast-clocks-delete-snapshots`). Extending a snapshot that is found long overdue
was considered, but misses a step that is smaller than the retention. A fix needs the retention in running time, which the catalog does not store. `OpenSnapshotExpiryBugsTest` shows it.
