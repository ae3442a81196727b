# A review of the test changes of 2.0.0 restored dropped checks, and names those that stay weaker

A model that wrote none of the changes did this review. It compared every test, script, checker and CI file of `d019e2ef` with release 2.0.0.
The rule: no fault test changes its limits, timing, workload or seed to pass; a wrong test is replaced by one as strict; and a test of a
removed feature is replaced by a test of the refusal or the migration.

**Method.** A script removed the hunks that differ only in imports, layout or identifiers, and listed those renames. The model read all other hunks,
all deleted tests, and the eleven old harnesses beside the new one. Unless a row says otherwise, a verdict comes from reading: no test was run
against the commit before its fix.

## Restored

| Check | What had happened, and the reason given | Now |
|---|---|---|
| The Java client on Netty 4.1 | Not listed. CI calls `surefire:test`, which runs no named execution. | The stage `netty-compatibility` |
| Javadoc's lint, and the client's Javadoc and source jars | Not listed. They belong to `package` without `-Dquick`, and `java-lint` ended at `test-compile`. | `java-lint` runs `verify` without tests. |
| `RaftMessageInvariants` | After an accepted loss it ignored all leaders of earlier terms, in every test and seed, because an isolated lost majority is a stated limit. | Only the one test of that limit is exempt. 800 seeds of the two ranges with losses pass. |
| `checks/error_rules.py` | Every `TXN.BEGIN` could get `CONDITION_FAILED`, because declines are stored. | Only one with `IDEMPOTENCY` can. |
| `checks/settlements/rules.py` | `UNAVAILABLE` from `TXN.DECLINE` counted as unknown, because a restarted owner gave it although the record was stored. That code promises that nothing committed, so the server was wrong. | The rule is strict again, and the reply is `OUTCOME_UNKNOWN`. `TokenFaultTest.storedDeclineIsUnknown...` failed before. The reviewer wrote this fix. |
| `recovery/{unconfirmed-parent-blocks-drain,upgraded-server-unready-after-move,unfinalized-stripe-credits-lost}`, `storage/mixed-snapshot-not-resent` | Deleted as tests of 1.0.0's servers. But they move replicas and send snapshots during an upgrade, which is promised from 1.1.0. | They hold with 1.1.0, and their old limits. |
| `client/stopping-leader-refuses-old-client`, `outcomes/old-client-kept-age-*` | Deleted as tests of 1.0.0's client. No other script used `withAge`. | They hold with the client of 1.1.0. |
| `UnfinalizedLossTest` | Deleted with cluster version 1. But a loss is also accepted before the finalization of version 3. | Four cases run at version 2. The other two tested 1.0.0's formats. |
| `ImplicitWindowTest` | Deleted with the windows of 1.0.0's clients. Servers still execute such requests, and keep their records for an hour. | `UndatedExecutionTest`, with the same delays. Its ages come from a lock timeout. The case of the removed refusal is gone, and one that expected `OUTCOME_UNKNOWN` requires the stored outcome. |
| `GrowingGroupTest`: a lost disk beside a learner in its first recovery | Deleted with growth. An earlier release can leave that state. | In `InterruptedGrowthTest`, without the final promotion |
| `QuorumLossTest`: lost voters return after the survivor was drained | Deleted, because bare Raft has no epochs. Only a script remained. | In `ClusterEpochTest` |
| 27 scripts with `tmpfs` | Their files were in memory, for CI's duration. But they interrupt a restore, a sync, a snapshot or a pipeline of commits, or hide `/dev/shm`. | On the disk again |

**A wrong guess.** The last port first kept the old assertion, that no lost voter gets the new term, and failed. A quarantined replica takes that term
after it has dropped its log and membership, which is the new design. The test requires at every step that no lost *log* has the new term.

One restored script first failed its set-up, because the reviewer's own Maven run broke the launcher's build. It held in its only other run.

## Still weaker than at `d019e2ef`

| Check | What it no longer requires | Reason | Verdict |
|---|---|---|---|
| About 195 scripts | Three CPUs of their own, and for 118 of them a disk | CI's duration | Their limits and workloads are unchanged, and a search of their constants found no latency limit below 25 s. That each still finds its bug on shared CPUs, or in memory, is **not shown**. Those in memory were judged by their descriptions and a search for races. |
| `ExecutionTest.blockedRepeatWithoutAWindow...` | The outcome within 3 s without a lock timeout; now 11 s | The window of 1.0.0's clients is removed. | Accepted. The limit kept the repeat within the record's 6 s, and the record now lives an hour. |
| `checks/bugs/history/checker/checker.py` | A justification for a decline that repeats a stored one | That attempt has no operations. | Accepted, with a gap: a decline whose first reply was lost is not justified. `ledger_rules.py` does justify it. |
| `checks/ledger_rules.py`, `checks/settlements` | A repeated decline's cause during the repeat; it counts from the first copy | Declines are stored. | Accepted. No copy may have applied, which is new. |
| `MoveSimulation` | Random faults in groups of one and two voters | Growth is removed. | Accepted. Such groups still open, and have only scripted tests. |
| `InterruptedGrowthTest`, two moved cases | A real promotion that the survivor missed | Likewise | Accepted. The recovering servers have the same state without it. |
| `AcceptLossTest.parentWhoseMapLacksTheChild...` | A commit at a resumed parent whose map lacks the child | The plan carries the map. | Accepted: the set-up asserts that the state no longer arises. |
| `recovery/stale-map-deletes-voter` | A resumed voter that the map does not list | A shard resumes with the map's voters. | Accepted for the same reason. It keeps the 40 s and the further lost disk. |
| `storage/foreign-store-copied-over` | A foreign store with the same keys and shard count | 1.0.0 is no longer built, so the store is a fixture's. | Accepted. Any value other than its own fails, also a missing one. |
| Seeds in `failed-seeds.csv`, `RepeatLoad` and the negative Raft range | The run that once failed | Triggers are ordered by tag, and messages and draws have changed. | Unavoidable, and not done after a failure. These seeds are now ordinary ones. |

`checker.py` runs in CI only on its planted anomalies. `d019e2ef` did not run it at all.

The reviewer's one run of `history-replay`, on 2 of its 6 declared CPUs, failed: a restarting server answered a `TXN.EXEC` with a timeout of 13 ms after 1,379 ms.
That is the open bug of `resp/exec-timeout-at-starting-server`, so the stage can fail until it is fixed. The rule was not relaxed, and the run was not repeated.

## Weakened before `d019e2ef`

| Check | Change | Verdict |
|---|---|---|
| The audit of `SimPayments` | It adds the stripes itself again. | Restored by its author |
| `BalanceTest`, three hot shards | It also runs with stripes again, under puts. | Restored by its author. Striped adds leave no shard hot. |
| `core/expiry-stops-for-restored-prepare` | Balancing is off: [the entry](../bugs/idle-holder-after-failover.md). | Correct. A transfer aborts the idle holder as documented, and so removes the trigger. The script fails unless the commit is still pending. |
| `operator/accept_loss_waits_for_removed_server` | It starts an empty server: [the entry](../bugs/removed-server-loss.md). | Correct. The two runs of the proof are indistinguishable, and in one of them resuming loses commits. It also requires the refusal and the status. |
| `ERROR_ENDS_TOKEN`, `error_rules.py` | A commit may follow `OUTCOME_UNKNOWN`: [tokens](../bugs/unconfirmed-token-rollback.md), [lock timeouts](../bugs/lock-timeout-rule.md). | Correct. The owner cannot know of a command behind a partition. The exemption needs that error and another server, and docs/resp.md states it. A holder with an unknown outcome is bounded by 10 s. |
| `outcomes/slow-clock-reorders-commits` | A restarted shard may wait: [the entry](../bugs/time-goes-back-after-restart.md). | Correct. Two groups that restart in turn cannot be ordered without a message. The order is checked whether or not the shard serves alone. |

## As strict, or replaced by a refusal or a migration

| Test | Change and reason | Verdict |
|---|---|---|
| CI's runner | Stages and scripts share one scheduler. | Stricter. Probes that exit with 1, 2 or 77, are killed, print a traceback or cannot start all failed it, and so did a pattern without Java tests. A missing release or a skipped Java test fails too. |
| The harness | Eleven copies became one. | Each script keeps its servers' heap and compiler, and its reply timeout. The other differences are in [the entry](../decisions/ci-schedule.md), and change no checked limit. |
| Nine set-ups, `operator/joint_membership_never_repaired` | They choose leaders or a pause point. | As strict. The last requires the joint membership, and tries up to 8 clusters for it, as before. |
| `OpenScanBugsTest` | It expected a failure from one seed. | `RetentionLimitTest` scripts the same error, and has a control. |
| `RaftSimulation` | After a duplicate process, the next disk fault waits until every member is in the leader's term: [the entry](../bugs/second-disk-fault-beside-duplicate.md). | The test was wrong. The reviewer's trace of the failed seed shows two lost disks within 23 ms. No check changed, and its author counted as many faults as before. |
| `recovery/accept-loss-during-upgrade`, `ClusterReportTest` | An old server must exit, and a message names its remedy. | Stricter |
| `outcomes/one-outcome-per-key` (new) | After two failed runs, it skips a Java call that would start after half of its TTL. | The test was wrong: docs/guarantees.md excludes such a call. The skip comes before the call, and the seeds and faults are unchanged. |
| `ForeignClusterTest` | Both fake servers refuse, because a closed one replaced the polled reason after 50 ms. | The test was wrong. It now asserts more. |
| `QuorumLossTest` (three more cases), `MissedForkTest`, `StaleMembershipTest`, the fixtures of losses, and the scripts with `accept-loss` | A planner and epochs replace the request to each replica. | As strict. `ClusterEpochTest` has the cases on whole servers. |
| `SurvivingChildTest`, `StaleSurvivorTest` | A parent retains the child's keys, a shard resumes with three voters, and a grown loss has another id. | They follow the design. The refusals of a commit on one copy and of an outdated id are still tested. |
| `GrowthTest`, `GrowingGroupTest`, the marker tests of `BootstrapperTest`, `RebuildTest.loneServer...`, and eight scripts about sole voters | Growth from one or two servers is removed. | `SmallGroupTest`, `SmallClusterTest`, `old-image-of-sole-voter` and the `*-migrates` scripts test the refusals and the migration. |
| Both `MembershipTest`s, `StaleMembershipTest`, `ServerLimitTest`, `PartialInitTest`, `SecureClusterTest`, `recovery/{erased-tombstone-split-brain,grown-group-lost-quorum}` | They start from three servers, or 1.1.0 does the growth. | The same assertions |
| `StartupReadingsTest`, `LostSavedTimeTest`, `StaggeredRestartTest` | The logs bound the time, so some cases no longer wait. | As strict: each still requires a later timestamp. `ShardCoverageTest` has a table and a model. |
| `UnfinalizedStripeTest`, `UnfinalizedRestoredTtlTest`, `OpenSnapshotBugsTest`'s old peer, the cases of version 1 in `AbsentLearnerTest`, `LearnerIncarnationTest`, `SlowPeerTest` and `ShutdownTest`, `recovery/old-tombstone-deletes-last-copy`, `storage/loss-marker-survives-rollback` | Nothing runs at cluster version 1. | `upgrade/version-1-needs-a-stop` tests the refusal, and `accept-loss-during-upgrade` that of a mixed cluster. |
| `UpgradeTest`, `ReturningChildTest`, `LostJoinTest`, `FaultSimulationTest`, `UpgradedStripeLossTest`, and the scripts with `OLD_LAUNCHER` | Versions 1 and 2 became 2 and 3. | The same limits and seeds |
| `backup/old-release-opens-directory`, `recovery/old-build-opens-unfinalized-directory`, `known/old_value_confirms_payment` | Old commits are no longer built. | `rolling-upgrade` and `data-of-*` have the refusal and the plain value. |
| `MovedSumFormatTest`, `StoredOutcomesTest`, the cases of unreleased commits in `FormatVersionTest`, `SchemaTest`, `ShardDataTest` and `ShardSizeMonitorTest` | Those commits are not supported. | Accepted. Their directories have no test of a refusal. |
| `released-schema.txt` | It records version 2. | Stricter. The reviewer recorded the schema at `d019e2ef`: apart from names, only `UnversionedJoin` differs. |
| `ExecOutcomeTest`, `OpenRespBugsTest`, `PausedPaymentTest`, `RespCommandScenarios`, and nine scripts | `EX` lasts an hour, so they use `PXAT` or shorten the record. | As strict: the record still expires during the test. |
| `RespIdempotencyTest`, `TokenFaultTest`, `MergedAddsTest`, the replay checker, the ledger rule of `checker.py` | Declines are stored, and errors name the caller's add. | Stricter |
| `checks/error_rules.py` | `OUTCOME_UNKNOWN` is allowed with `PXAT`, and for a stored `TXN.DECLINE`. | Both forms are new. |
| `LayeringTest` | New layers; cycles through `core.legacy` are ignored. | A new rule lists the classes that may use it. |
| `SimStoreData`, `CodecFuzzTest`, the benchmark's tests, the examples | Additions | No old case changed. |
