# A review of the flat path's test changes found four weaker checks, and no hidden regression

A model that wrote none of the changes compared every test, script, harness, simulator model and benchmark workload of `34bb33cc` with its successor.
All verdicts are model-labelled. The rule: no fault test changes its limits, timing, workload or seed to pass, and a wrong test is replaced by one as strict.
Unless a row gives a run, a verdict comes from reading the diff.

## Weaker

| Check | What had happened | Now |
|---|---|---|
| `DeletedKeysTest.pollOfAQueue...` | At cluster version 3 it flushes after every fifth poll. Without flushes, a poll steps over up to 6,000 deleted keys, and the limit is 2,500. At version 2 the most is 1,200. | A new test without flushes requires that limit of the mean, which is 195 to 215. Without `EmptyRanges` it fails, at 9,450. **The limit for each single poll holds only with flushes.** |
| `ServerStorageTest.runOfDeletes...` | It ignored every table of at most 2 KiB, in order to ignore the marker of a committed run. | It ignores only the small tables that contain that marker. |
| Every test that uses `StorageFixture` | The default is cluster version 3, so the suite runs fewer tests on the path that a server uses until `upgrade finalize`. | Unchanged. In one run at version 2, `ServerStorageTest` (38) and `RetainedValuesTest` (3) passed. `KeyFilterTest.storeForgetsDeletedKeys...` timed out once on starved CPUs, and took 2 s on free ones. The cause is unknown. |
| `independent-epochs-refuse-each-other.py` | It reserves three CPUs instead of one. `accept-loss` had exited with 1 under 25% steal time. The probable cause, not established, is that command's reply timeout of 3 s. | Unchanged. Its limits are the same. Pinned to one CPU of a busy machine, it held at `bc568736` in 151 s, and at `34bb33cc` in 128 s, in one run each. |

## Unchanged tests that failed

**`ServerStorageTest.logRecyclesSegments...` found a regression.** The log reclaimed space only every 10 ms, so a fast writer could outrun it, and the test failed
by chance. With an interval of 100 s it failed, with 35 segments instead of 5. The log now also reclaims after each sync while it is too large, and passes with that interval.

**Two simulated tests depend on their seed.** `SheddingTest.saturatedStraggler...[10]` and `SlowServerTest.threeSaturatedServers...[7]` failed after idle shards stopped ticking.
`24b2976f` restored the order of ticks, which gave their seed its earlier run. That could have hidden a regression, so [SeedSweep](../experiments/SeedSweep.java) ran both on
24 seeds. It checks only the leadership counts and the sum of terms. There is no sign of a regression, but each scenario misses its limits on some seeds, before and after.

| Commit | Straggler passes | Three saturated servers pass |
|---|---|---|
| `34bb33cc` | 17 | 18 |
| `cdf5ebc6` | 21 | 20 |

## As strict

| Checks | Change |
|---|---|
| `SlowServerTest` (`SLOW_READS`) | A cache of 512 KiB restores the misses that the flat table had removed. A new assertion requires them. |
| `PairLimitTest.onlySaturatedLoops...` | An exact key filter restores the earlier model of lookups. |
| `PermitTimeoutTest`, `WaitDepthTest`, `FullPoolFixture` | The set-up exempts the holder from the new admission rule. |
| `ListenerTest`, `PeerConnectionTest`, `SecureClusterTest` | The set-up follows the descriptor limit, the pacer and the choice of TLS provider. |
| `NetworkDelayFilterTest.packetGap...`, `ServerStorageTest.lookupInMemory...` | Deleted with their features. `PacketPacerTest` and `KeyFilterTest` test the replacements. |
| `ServerStorageTest.deletedRange...`, `zeroedLastFrame...` | They find their table or frame in the new layout. |
| `checks/harness/local_cluster.py`, `long-commit-wait.py` | The harness waits for balanced leaders. The script, which already forbade leader changes, turns balancing off. |
| `LayeringTest`, `Schema` | `lock` may use `collection`. A `WriteList` counts as a list of writes, and `WriteListTest` compares its bytes. |
| `LockTableInvariantTest`, `LockTableFixture`, `MarkedKeyBytesTest`, `LongLivedMemoryTest`, `ModelCoordinator`, `ModelShard`, `StalledCounter`, `DirectLockRouter` | They follow the new representations. |
| `Machine`, `MachineSocket` | They model the product's pacer instead of its packet gap. Fleet figures from before and after are of different models. |
| `BinaryPortTest.incompleteFrames...` | It expected no byte before the disconnection, but an upload of over 100 ms gets progress notices, as at `34bb33cc`. It accepts only those. |
| `.ci/stages/java-lint`, `process_cluster.py`, `TimelineReport`, `TrafficSample` | Output only |
| About 20 other tests and fixtures | Signatures only |
| `FeedCheck` | It restores at the feed's timestamp instead of a wall-clock time, and compares the same values. It no longer uses an ISO-8601 `--time`. |
| `erased-tombstone-of-split-child.py`, `erased-tombstone-split-brain.py` | A running JVM cancels the drain, so the cancellation arrives sooner. The kills, waits, preconditions and audit are the same. |

## Changed with the policy that they test

Each still asserts exact behaviour. `ContentionAdmissionTest` has three tests in place of one, and three of `WideAdmissionTest` follow the new limit.
`DirectWaitTest.requestWaitsWithoutABacklog...` expects the opposite of before, by design. Its test of a cycle is stricter, at 15 ms.

## Stricter

- `SimStore` charges a read for a false positive of the key filter. `SimLogFiles` models the synced sequence number.
- `KeyFilterTest` keeps its 1% at more sizes, and `FeedPageBuilderTest` compares recursively and adds duplicates.
- The seed ranges `FORCED_WAITS`, `RAFT_QUIESCENCE` and `FALSE_SUSPICIONS` are new. No seed that had failed before lies in them, so none changed its meaning.
- `FaultSimulationTest`, `OracleTest`, `RaftSimulationTest`, `SupersededDiskTest`, `FeedRetentionTest`, `StripePlanningTest`, `ShardDataTest`, `AuthenticatorTest` and `alerts-test.yml` only gained cases.

## Benchmarks whose inputs changed

- `payments-production` uses `withInitialLocks`, which saves a round trip. A program gets that part of the gain only if it uses the option.
- `bench` and `cluster start` create 6 shards instead of 9 on 12 CPUs.
- `StoreBenchmark` was rewritten, and its figures are not comparable with earlier ones.

## The review of the product found no wrong answer

The model read the write buffer, sorted runs, the key filter, expiry partitions, the value table and its undo log, the single sync, idle shards, the lock table, write cursors,
the coordinator, the failure detector, and most changes of placement and admission. It did not read those of `status`.

[overwritten_keys.py](../experiments/overwritten_keys.py) compares a standalone server with a model, through an upgrade from 1.1.0, a rollback, a second upgrade, its finalization,
5 splits and 8 kills. It ran once, at `cdf5ebc6` with seed 1: 693,988 writes, 1,412,952 reads and no difference. It has no replicas, so it covers neither snapshots nor a mixed cluster.
