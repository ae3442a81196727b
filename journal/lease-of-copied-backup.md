# A refused copy of a backup ended the original's lease

**Found by** a model tester, who resumed an old copy of a running backup's directory. The original exited, and could not resume.

**Cause.** Both have one lease id. The copy took the lease, found a gap, and released it.

**Fix.** A resume looks for the gap before it touches the lease. It releases the lease only if some shard was not recording,
in which case no backup was running.

**Cost.** An unused lease stays until it expires.

**Two running copies.** If two copies of one `.partial` file resumed at once, the first to finish ended the lease, and the other failed
(`checks/bugs/backup/copied-partial-shares-lease.py`). A resumed file that loses its lease now does what a repeated command would: it resumes or starts again.
A lease for each run would leak one at each kill, and shards grant 64.
The run that began the file still fails if a copy finishes first (`copy-ends-lease-of-first-run.py`, an expected failure).

**Test.** checks/bugs/backup/resumed-copy-ends-lease.py.
