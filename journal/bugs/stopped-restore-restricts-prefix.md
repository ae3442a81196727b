# A stopped restore still restricted the cluster

**Found by** a model tester, in release 1.2.0. A job that was stopped during its verification then refused writes to its prefix, and left its marker.

**Cause.** Nothing checked for a stop between the verification and the load.

**Fix.** `RestoreRun` checks before it raises the target's time, and before it restricts a shard.

**Cost.** None. The stop still waits for the current pass over the changes.

**Tests.** `WholeCopyProcessTest.restoreThatIsStoppedDuringItsVerificationRestrictsNoShard`.

**Original script.** backup/stopped-restore-locks-prefix showed the bug before the fix, and holds after it.
