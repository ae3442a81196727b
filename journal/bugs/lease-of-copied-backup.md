# A refused copy of a backup ended the original's lease

**Found by** a model tester, who resumed an old copy of a running backup's directory. The original exited, and could not resume.

**Cause.** Both have one lease id. The copy took the lease, found a gap, and released it.

**Fix.** A resume looks for the gap before it touches the lease. It releases the lease only if some shard was not recording,
in which case no backup was running.

**Cost.** An unused lease stays until it expires.

**Two running copies.** If two copies of one `.partial` file resumed at once, the first to finish ended the lease, and the other failed
(`checks/bugs/backup/copied-partial-shares-lease.py`). A resumed file that loses its lease now does what a repeated command would: it resumes or starts again.
A lease for each run would leak one at each kill, and shards grant 64.

**A copy that finishes first.** A model tester then showed that the run that began the file still failed (`copy-ends-lease-of-first-run.py`).
The lease now belongs to the file: half of its id is a checksum of the `.partial` file's path and inode number. The runs of one file share it, so a kill leaks nothing.
The backup's id is that of its first lease, so the format is unchanged, and 1.0.0 resumes the file under the same lease. Letting the first run start again was rejected:
`--end-leases` could then stop no backup. A moved file, or one that 1.0.0 began, leaves its earlier lease to expire. Only a block-level clone of the file system,
mounted at the same path, still has the same lease.

**Tests.** checks/bugs/backup/resumed-copy-ends-lease.py, `BackupFileTest.runsOfOneFileShareALeaseAndACopyHasItsOwn`.
