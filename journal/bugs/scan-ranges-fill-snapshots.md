# One transaction's slot ranges filled a shard's retained snapshots

**Found by** a model tester. A parallel scan with 20 ranges on each shard failed when a server restarted.

**Cause.** Each range took one of the shard's 16 snapshots, so the later ranges, and other transactions' scans, were not retained.

**Fix.** The limit counts transactions. A transaction's 16th range on a shard is extended to the whole shard, which bounds its entries.
Extending the first range was rejected on paper: scans of one hash tag would keep every replaced value of their shard. The extended
range has no sums of later ranges' striped counters, so their stripes must be retained too.

A start that the history queue refused also stayed in `startingCalls` for good. It now ends with its lease.

**Tests.** `ScanRestartTest.rangesOfOneTransactionCountAsOneSnapshot`; checks/bugs/resp/many-ranges-lose-snapshot.py.

**A new scan replaced a running one.** A model tester read that a shard had room for 256 ranges, which 16 scans can fill, and then dropped the
inactive snapshot that was suspended first. After a restart all are inactive until they resume. A shard now has room for 16 ranges of each of its 64
snapshots, so the second limit is gone. A replica of an earlier build skips the further ranges, and refuses to resume them.
Each write checks up to 1,024 ranges. `ScanRestartTest.newScanDoesNotReplaceAnInheritedOneWithManyRanges` fails without the fix.
