# A restore from an object store did not compare its result

**Found by** a model tester, in release 1.2.0. No restore of 1.2.0 read its keys back, and a resumed one brought 987 of 993 expired keys back.

**Cause.** Moving the load to the servers had dropped the comparison, and each run counted TTLs from its own start.

**Fix.** The TTLs, the comparison for local backups and the marker of a superseded run were already fixed after 1.2.0. Now each server also compares the ranges that it loads. A difference after an accepted loss starts the load again.

**Cost.** Each range is read a third time from the store, and scanned once. Before finalization the servers do not get the restore's start time, and so accept any TTL.

**Tests.** `RestoreProcessTest.keyThatDiffersAfterItsLoadFailsTheRestore`, whose `RangeLoader.loadAndCompareRange` both paths call.

**Original script.** backup/resumed-restore-revives-expired-key shows the bug on 1.2.0, and held before and after this change.
