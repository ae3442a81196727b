# The tests that changed with the new features are as strict, except for three promises of `restore`

A model that wrote none of the changes read the difference between `884df1a4` and the new features, for the tests of backups, restores, scans, snapshots, the
feed, idempotency and access. The verdicts are model-made.

## Promises of 1.1.0 that are weaker

| Promise | Now | Test |
|---|---|---|
| `restore` compares the cluster with the backup, and succeeds only if they are equal | It succeeds once every load is committed. The write mode excludes other writers, but the comparison would also have found a bug in the load. | Only tests compare. |
| A resumed restore does not write a loaded key again | A range whose progress was not saved is loaded again, so its TTLs restart, and **a key that has expired can return.** Writers are refused meanwhile, so only readers can see it. | `resumeDoesNotWriteALoadedKeyAgain` has no replacement. Nothing resumes a restore of keys with TTLs. |
| The earlier run can write nothing after `--resume` | It holds for the backup's keys. With `--prefix`, the marker is outside the prefix, so `RestoreRun.writeMarker` checks the owner and then runs an ordinary transaction. A run that pauses between the two can leave a marker, and `backup` then refuses the cluster. This follows from the code. | None |

The role `read-write` and cluster version 2 no longer suffice for `restore`. That is an upgrade step. One promise is stronger: a write during a restore
is refused, where it used to be kept and to fail the restore.

## The 11 deleted scripts

All replacements are in `RestoreProcessTest`. They pause or interrupt the restore in the test's process, where the scripts sent signals. Only
`partial-prefix-restore-unmarked.py` still kills a restore, and it does not resume it.

| Scripts | Replacement | Verdict |
|---|---|---|
| `restore-undoes-early-delete`, `restore-undoes-expired-write` | `everyOtherWriteIsRefused...`: put, put with a TTL, add and delete of a loaded and an unloaded key, and an earlier lock holder | As strict |
| `restore-undoes-plain-delete` | `plainDeleteOfAKeyThatIsNotLoadedIsRefused`, with `DEL` and `EXPIRE 0` | As strict |
| `resume-undoes-early-delete`, `resume-recreates-deleted-key`, `resume-restores-deleted-key` | `interruptedRestoreRefusesWrites...` | As strict: the write that they needed is refused, whatever its key's TTL. |
| `restore-misses-writes`, `resume-after-load-undoes-delete` | The same two | The scripts wrote after the last key was loaded, and the tests write halfway. The mode ends in one step after the load, so there is no separate phase to test. |
| `superseded-restore-writes` | `supersededRunWritesNothingAfterItsSuccessorHasSucceeded` | As strict, without `--prefix` |
| `superseded-restore-ends-lease`, `resume-blames-earlier-run` | The same was listed | **Weaker.** The scripts let the earlier run continue *while* its successor ran. `supersededRunDoesNotDisturbItsRunningSuccessor` now does that. |

The old test also asserted that a refused `backup` leaves no file. That assertion is back.

## Other changes

| Test | Change | Verdict |
|---|---|---|
| Four tests of the restore's lease, locks and run id; `RestoreTransactionsTest` | Deleted with those mechanisms | Nothing is left to test. |
| `RetentionLimitTest` | It rewrites each pin to that of 1.1.0 | The same assertions, now of a mixed cluster. `LateScanTest` has the new behaviour. |
| `partial-prefix-restore-unmarked.py` | It kills the restore in steps of 20 ms | The same check, with a set-up that cannot miss |
| `ExecutionTest` | The message has `(operation N)` | Still an exact match |
| `StoredOutcomesTest` | Renamed, with two more tests | The same assertions. One call takes a predicate that accepts any record, but the digest is still compared. |
| `FileErrorMessageTest` | `s3://bucket/file` became two malformed locations | As strict; `serverWithoutAnEndpointRefusesAnObjectStore` has the old input. |
| `released-schema.txt` | The package of 15 types | Identical after the rename |
| `.ci/check-archive`, `LayeringTest` | A server may use the client | **Looser,** as the design needs. The benchmark, the commands and their libraries stay forbidden. |
| `SimConnection` | A request may get several replies | Only partial pages of the feed; any other second reply still fails. |
| `BackupFixture`, `ContinuousBackupTest`, `SimBackup`, `PinnedSnapshotTest`, `RetainedValuesTest`, `SnapshotPinTest`, `ShardDataTest`, `ExpiringKeysTest`, `ValueTableModelTest`, `FeedPageBuilderTest`, `AuditTest`, `InMemoryTarget`, `KeyQueuesTest`, `SimRespCluster`, `ClusterReportTest`, `ReferenceDocumentTest` | Signatures, names or set-up | No assertion changed. |
