# A review of the test changes beside urgent work found one dropped check, and no hidden regression

A model that wrote none of the changes read the diff of every changed or deleted test, script and simulator class from `884df1a4` to `5d6a8240`.
Its findings are model-labelled. The tests of backups, restores, snapshots, the feed and access control had another review.

## Weaker than before

| Test | Change | Verdict |
|---|---|---|
| `RecordPoolTest` | Deleted with its class | It checked that a burst's memory is freed and that the remaining records survive. The replacement, `IdTable.trimObjects`, had no test. **Restored** as `IdTableTest`. The product is slightly weaker: the table shrinks only once it is empty, so a shard that always has a lock keeps up to 16 bytes for each lock of its largest burst. |
| `LockSlotTest`, now `LockIndexTest` | The bound of allocation for a transaction rose from under 1 byte to 376 | It follows from locks being objects again. The bound has under a byte of slack, so a further object fails it. Accepted. |
| `LayeringTest`, `.ci/check-archive` | `deadlock` may use `collection`, and a server may use the client | Both are intended dependencies, and neither adds a cycle. Accepted. |

## Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `stripe-credits-lost.py` | The set-up waits up to 60 s more for the stripes | It still fails without stripes, and the verdict is unchanged. It no longer notices striping that takes over 6 s, which was not its subject. |
| `AcceptLossTest` | A wait tolerates a moment without a leader | The condition and its 30 s are the same. |
| `DirectLockRouter`, `DirectWaitTest` | Direct requests may take a permit | A request that may not gets the same refusal as one that finds the pool full, and a new case covers it. |
| `SimLoop` | Seeds with forced waits reorder a server's own messages | They explore more orders. Their runs changed, so a recorded seed of that range may no longer reach its original bug. |
| `SimServer`, `ClientLink`, `SimConnection`, `SimClusterClients`, `SimRespCluster` | Prefetchers, partial replies, delays and grants | Only additions. A second final reply is still detected. |
| `FaultSchedule`, `FaultSequences`, `MachineFaults`, `RaftSimulation`, `SeedRange` | Two new ranges of seeds | Other seeds draw as before, and no recorded seed lies in the new ranges. |
| `RetentionLimitTest` | Its pins no longer announce the retention | An announced pin cannot be evicted, which a new case of `LateScanTest` checks. The limit keeps its assertions. |
| `ExecutionTest` | A message names the operation's index | It still compares exactly. |
| `released-schema.txt` | The backup types have another package | After that renaming, the sorted lines are identical. |
| `ReferenceDocumentTest` | Option names may have digits | It matches more. |
| `StoredOutcomesTest`, now `IdempotentRequestTest`; `RequestFlusherTest`, `KeyFilterTest`, `SortedRunsTest`, `KeyQueuesTest`, `ClusterReportTest`, `AuditTest`, `InMemoryTarget`, `ShardDataTest`, `ValueTableModelTest`, `ExpiringKeysTest`, `RetainedValuesTest`, `PinnedSnapshotTest`, `SnapshotPinTest`, `GlobPatternTest` | New signatures or packages | The assertions are unchanged. |

The other changed files only gained cases or seeds.
