# A resumed restore skipped the shards that an accepted loss had undone

**Found by** a model tester, in release 1.2.0. `restore --resume` succeeded with half of the keys.

**Cause.** One complete shard counted as proof that every key was loaded, whatever its epoch or its restore.

**Fix.** It counts only if it is the end of this restore, in the current epoch. Otherwise the run loads and compares the slots of the other shards, and leaves the complete ones, which may have newer writes. A restore also fails if the epoch changes while it ends.

**Not chosen.** Comparing the epoch of the loading shards is wrong: a resumed run writes the new epoch there, and may be interrupted too.

**Cost.** For a backup in an object store, this case needs cluster version 4.

**Tests.** `WholeCopyProcessTest.resumedRestoreLoadsOnlyTheShardsThatAnAcceptedLossHasUndone`.

**Original script.** leads/resume-after-accepted-loss-skips-keys showed the bug before the fix, and holds after it.
