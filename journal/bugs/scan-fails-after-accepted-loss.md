# Scans lose their snapshots in a few seeds with an accepted loss

**Found by** the simulator: seeds 500031520808 and 500031522123, of 2,500 with an accepted loss and slow scans. On `486420a9`, seed 500031521692 of 4,000 fails alike, so the bug is older.

**How it showed.** A later page gets `UNAVAILABLE ... has not retained the scan's snapshot`. No answer is wrong. In the first seed, the shard's leader was asked to retain the snapshot.
Then came joins, two damaged disks, and the removal of the scan's coordinator. The second has slow disks and one kill.

**Open.** The cause was not found, and no fix was tried.

**Also untraced.** On `486420a9`, seed 500031520698 ends with a shard that is still stopped after `accept-loss`. That seed takes another course on later commits, so its pass there proves nothing.

**Test.** `OpenScanBugsTest` is an expected failure.
