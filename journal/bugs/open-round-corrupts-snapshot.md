# A standby's named snapshot had half of a commit

**Found by** a model tester (KB193; standby/open-round-corrupts-snapshot). The first shard lost its quorum during a round. The snapshot then had one key of commit 569 and the other of commit 561.

**Cause.** The round later committed before the snapshot's timestamp. Meanwhile the old value had expired and moved to the snapshot's layer, where it hid the round's write.
An undecided prepare holds back that move, and a vote on a round did not.

**Fix.** `ExpiredValueCollector` takes the vote into its resolved timestamp.

**Cost.** Expired values stay on disk while a round that precedes a named snapshot is open.

**Tests.** `StandbyTest.namedSnapshotHasAllOfARoundThatWasOpenWhileItsKeyExpired` fails without the fix. The script showed the bug before it, and holds after it.
