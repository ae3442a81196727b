# A resumed restore let its lease expire, or leaked one

**Found by** a model tester, by reading.

**Expiry.** `--resume` verified and sorted the backup before it touched the lease. If that outlasted the rest of the hour, it refused the cluster, and so did
every repeat. Renewing the lease would not be enough, because shards drop entries after an hour under a lease too. `ResumedMonitors` now reads the feed from the
marker's cursor from the command's start. The backup's id is unknown until then, so it does that for each marker with the command's prefix.

**Leak.** Each run had its own lease, and released its predecessor's after the first comparison. A kill before that left a lease that no marker named, of the 64 that a shard grants.
All runs of a restore now share one lease, whose id is a hash of the marker's name. Only a run that succeeds ends it, so a
[superseded run](superseded-restore.md) does not.

**Cost.** The shards record commits for an hour after any failed restore, not only after one that failed during the load.

**Tests.** `RestoreProcessTest.resumptionHoldsTheLeaseWhileItVerifiesTheBackup`, `killedResumptionLeavesNoLeaseOfItsOwn`.
