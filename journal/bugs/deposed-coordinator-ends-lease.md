# A deposed coordinator ended its successor's lease

**Found by** a model tester, in release 1.2.0. A continuous job failed when the placement leader changed before its header was written.

**Cause.** The interrupt counted as a failed start, which released the lease that all coordinators of a job share.

**Fix.** A job releases it only after a failure that its successor would have too: a refusal of the store, an occupied prefix or an incomplete restore.

**Not chosen.** Never releasing it lets a repeated command with wrong permissions take all 64 leases.

**Cost.** A job that is stopped before its header leaves its lease for an hour.

**Tests.** `ObjectBackupTest.interruptedOrRepeatedStartKeepsTheLeaseOfItsJob`.

**Original script.** backup/deposed-coordinator-ends-lease showed the bug before the fix, and holds after it.

**A regression of the first fix.** A model tester filled the cluster's 32 snapshots, and repeated the refused `backup --continuous s3://`. Each attempt kept a lease for an hour, and 64 of them refused
every backup (`backup/refused-s3-backup-leaks-lease`). The cluster's `ERR` ended the job but did not count as final.

**A wrong fix of that.** Counting every `ERR` as final reopened this bug, as the next model tester showed (`late/paused-coordinator-ends-lease`): a paused coordinator is told that the snapshot is gone,
before it learns that it is deposed. Now an `ERR` is final only while the location has no header. `backup/refused-s3-backup-leaks-lease` and the unit test cover the two sides.
The tester's script held in 24 pauses afterwards. It is not in CI, because its set-up races a window of 0.3 s; so no test covers the check of the header.
