# A restore succeeded despite an application's write

A model tester showed two cases.

**A write after its range's comparison.** Each range is compared at its own snapshot. `RestoreWriteMonitor` now reads
the change feed under a lease, from the end of the load to the commit that deletes the marker, and any write to a
restored key fails the restore. One snapshot for all ranges would still miss the writes after it. The cost is that the
shards record their commits during the comparison.

**`--resume` wrote a deleted key again.** The marker counted keys by the bit length of their TTL, and excused a whole
class once one of its keys could have expired. It now counts each range's loaded keys with a TTL, in key order. Such a
key is never written twice, and its absence is a conflict unless its own TTL is within the restore's age. The cost is
that a range's batches with TTLs no longer overlap. A marker key for each batch was rejected: two billion keys would
need two million of them.

**A creation hid a deletion.** A later test deleted one loaded key and created an unloaded one with the backup's value, so
the count matched (`checks/bugs/backup/resume-recreates-deleted-key.py`). The marker now also sums 24-bit hashes of the keys.

**A delete before the key's load.** A model tester set and deleted a key that was not loaded yet, and the load wrote it
(`checks/bugs/backup/restore-undoes-early-delete.py`). The monitor now starts before the load, which deletes nothing, so any delete
fails the restore. The cost is that the shards record the loaded keys too.

The load could still write that key first, and `--resume` missed a delete between the runs (`resume-undoes-early-delete.py`). A batch now holds its locks until
the monitor has read past them. The marker stores that position, and the lease outlasts an incomplete load, so the next run continues there. If the feed no longer has
it, the run is refused. Deleting the key again afterwards was rejected: it could delete an application's later write of the same value.
Each batch now waits for a poll of the feed, every 100 ms. A restore of 600,000 keys into one server on 4 shared CPUs took 11.9 and 12.2 s instead of 7.9 and 7.5 s.
The first version took 16 s: it ran one check at a time, and waited at the end of each range.

**A failure after the marker's deletion.** A model tester saw that the last check follows that deletion, so `backup` accepted the
failed cluster. The restore now writes the marker back. A backup that starts between those two commits is not refused at its start,
and a kill between them leaves no marker.

No order of steps closes that window. The store has no commit that depends on the absence of writes to every key, so some check of the feed is the last one
before the marker's deletion, and a write and a kill can follow it. The cluster then has the whole backup, compared, and that write. It is the state of a
successful restore whose application started a moment later, and the killed command has reported no success.

A key whose TTL is within the restore's age may have expired, so its deletion before the comparison is kept but fails nothing.

Tests: `RestoreProcessTest.writeAfterTheComparisonFailsTheRestore`, `resumeDoesNotWriteALoadedKeyAgain`, `deleteOfAKeyThatIsNotLoadedIsKeptByARunAndItsResumption`,
`checks/bugs/outcomes/restore-misses-writes.py`, `checks/bugs/outcomes/resume-restores-deleted-key.py`.

A thread that waits for a locked batch first did so after taking its next range, which then stayed unloaded. That made `RestoreProcessTest` time out now and then.
It now waits before it takes a range (`lockedKeyDelaysNoOtherRange`).

A model tester also deleted a key during the first comparison of a resumed run that had no cursor, and the load wrote it again. The monitor now starts before that comparison
(`resume-after-load-undoes-delete.py`).

**A write that expired before the key's load.** A model tester set an unloaded key with a short TTL (`restore-undoes-expired-write.py`). The load's reader matched
only deletes, and the load found the key absent. The reader now refuses every commit that is not the load's. Each commit of the load, by any run, also writes to the marker.
A prefix hides that write, so `LoadCommits` then finds the commit's id in a second subscription, to the marker's keys. One subscription without a prefix was rejected: on a busy
cluster it could fall behind for good. Expiry is not in the feed, so it causes no refusal.

**A plain `DEL` of an unloaded key.** A model tester saw it answer 0 and write nothing (`restore-undoes-plain-delete.py`). It now writes the delete, like `TXN.EXEC` and the
Java client, and so does `EXPIRE` with a lifetime of 0 or less and no option. Writing only during a restore would need a read of the marker's shard in every `DEL`.
The costs are a log write and a feed entry for each absent key. The server of the RESP connection must be upgraded. A conditional command such as `SET XX`, which replies
that it did nothing, is a read of partial data.

Tests: `RestoreProcessTest.expiredWriteToAKeyThatIsNotLoadedFailsTheResumption`, `plainDeleteOfAKeyThatIsNotLoadedFailsTheResumption`.
