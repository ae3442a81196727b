# Changed and deleted tests

A fault test may only be replaced by one as strict. The verdicts below are model-labelled, by a model that wrote none
of the changes under review, other than the restorations. Where a verdict was in doubt, the old assertion was run against the new code. Changes that
only follow a signature are left out.

## From `86f225b3` to `ec675503`, and three earlier commits

Rows without a measurement or a run were only read.

| Test | Verdict | Note |
|---|---|---|
| `SlowServerTest`: the delayed server | **Weaker, and restored**; the old test was wrong | See below. |
| `RestoreProcessTest`: changed TTLs | **Weaker, and restored**; the old test was wrong to resume after a delete | Its first delete stayed in the feed, and caused every later refusal. With a planted fault that accepts longer TTLs, it passed, and now fails. `resumeDoesNotWriteALoadedKeyAgain` covers expiry with a cursor. |
| `old-volume-of-sole-seed.py` | **Weaker, and restored** | It waits 30 s for the stale read again, instead of 12 s, and holds. |
| `slow-clock-reorders-commits.py` | Stricter; the old script required the unsafe commit | One shard now stops 25 s earlier, and no right clock returns. It shows its bug on `86f225b3`, and holds now. |
| `WallClockTest`, `StaggeredRestartTest` | As strict, for [a changed rule](../bugs/time-goes-back-after-restart.md) | Two cases end the new wait with `trust-disk`, and keep their assertions. A read that could fail must now succeed. |
| `PairLimitTest` | As strict; the old test required [a bug](../bugs/wide-request-storm.md) | One pause must refuse nothing, and three must refuse the same requests as before. |
| `paused-coordinator-renews-window.py` | Deleted, and left so | It holds, in 244 s on a busy machine, and its set-up fails if a resend is 1 s late. `PausedPaymentTest` has its case. |
| `check_execute_during_pause` | Stricter | It pauses the server with the most leaderships. The first server could have none. |
| `InputBacklogTest` | Stricter | The age must include the pause. |
| `OpenCommitBugsTest`, `LearnerIncarnationTest` | As strict | Each case that stays deleted has its scenario in `StripeLossTest`, with the right result. The learner's expected failure remains for cluster version 1. |
| `ExecOutcomeTest`, `TokenScanTest`, `SnapshotReadFaultTest` | As strict | Two expected failures moved to `OpenRespBugsTest`, with controls. A record moved to the shard where its read can overtake the commit. The 20,003 reads have distinct ids. |
| `GrowingGroupTest`, `StaleMembershipTest`, `grow_to_three_voters` | As strict | The stopped voter still misses the promotion. The two scripts now await a new log line, so they cannot run on earlier builds. |
| `RequestCycleChecker` | As strict; [the edge was false](../decisions/deadlock-oracle.md#a-false-edge-of-the-request-graph) | A prepare with a lost lock is refused before it queues. |
| `SchemaTest` | Exempts three named additions | They are in the physical writes of striped counters, which no reply contains. |
| `merge-loses-stripe-credits.py`, the two `*-undoes-early-delete.py` | Stricter | One adds a write, and two require the key to stay deleted. |
| `ClientOutcomeTest`: the blocked repeat | As strict | An `execute` of a committed payment must now return its stored outcome, instead of `OUTCOME_UNKNOWN`. Each result is still exact. |
| Cases of `LargeWaitTest`, `StripeLossTest` and `ShardDataTest` | Deleted with their undone fixes | Both bugs are known issues again, shown by `queued-reads-block-loops.py` and `OpenCommitBugsTest`. |
| `ReaderBacklogTest` in `cde331a8`, `RoundTripBaselinesTest` in `84f58995` | Earlier versions again | Both follow an undone product change. The first lost its shorter lock timeout, which the table below calls weaker. |

`SlowServerTest` failed with a p99 of 53.2 ms, after 35.3 ms before the delay. Seeds 1 to 12 show no regression: the mean p99 after the delay was 40.6 ms
on `86f225b3` and 39.0 ms on `f3fb00b5`, where one and two seeds failed. Without the delay it was 36.8 ms. But the replacement's fixed pauses raised
the first window to 42.8 ms, and so the limit from 44 to 53.5 ms. The test now also compares with the same window of a run without the delay,
which has the same pauses. That limit is 43 ms. In seeds 1 to 6, the ratio to that run is 1.00 to 1.14.

## From `575246bb` to `16841652`

A model reviewer read the changed lines of the tests, `checks/` and the simulator. Changes after `318fdc29` were only read.

| Test | Verdict | Note |
|---|---|---|
| `ReaderBacklogTest`: repeated readers | **Weaker, and not restored in this range** | `3525e758` gave its credits a lock timeout of 1.3 s. The old test fails all three rows on `eeaf61c2`, so adds with longer timeouts wait longer. With that commit's Java changes reversed on `318fdc29`, it passes, as do `LockTableTest`, `StarvationTest` and the fleet's `RecoveryTest`. |
| `LearnerIncarnationTest`, `StripeLossTest` | Weaker, because their fixes were undone | Both bugs are known issues. Of the stripe cases, only funding is an expected failure; merge, debit and put were deleted. |
| `accept_loss_waits_for_removed_server.py` | As strict; [the old test was wrong](../bugs/removed-server-loss.md) | It also requires the refusal and the status, and holds. |
| `expiry-stops-for-restored-prepare.py` | As strict; the old set-up was wrong | It still shows its bug on `3923dc48`. |
| `readers-overrun-window.py` | As strict | Both counters fail on `575246bb`. The two scripts that it replaces hold on `318fdc29`. |
| `EarlyReleaseTest`, `AcceptLossTest`, `WallClockIndexTest` | As strict, for a documented or changed rule | Each assertion is still exact. |
| `RoundTripBaselinesTest` | Restored | A standing queue is 220 ms again, and a longer route takes 5 s instead of 4.5 s. |
| `ServerStorageTest`: the damaged block | As strict | It damages only the table that it reads, with the same assertions. |
| `OpenLockBugsTest`: two removed cases | Outdated | Their waits are now 586 and 1,010 ms. `PairLimitTest` and `WideAdmissionTest` replace them. |
| `StaggeredRestartTest`, `GrowingGroupTest`, `FaultSimulationTest`, `RestoreProcessTest`, `joint_membership_never_repaired.py`, `sigterm-skips-verification.py` | Stricter | Fewer exemptions, or more assertions |
| `checker.py`, `ReturningChildTest`, `InputBacklogTest`, `OldSnapshotReadTest`, `ScanRestartTest`, `RaftServer`, the fixtures | As strict | Only an idempotent call may report its kill inside `OUTCOME_UNKNOWN`. No assertion was lost. |

## From `84995378` to `f6ecf890`

A model reviewer read the changed lines, and the earlier changes of the replication tests below. No third model checked the restorations.

| Test | Verdict | Note |
|---|---|---|
| `checks/bugs/run` | Weaker, and reverted | It let 2% of the scripts end with `SETUP`, which includes timeouts and exceptions. |
| `joint_membership_never_repaired.py` | Weaker, and restored | The old set-up check was wrong, since the staying voters now end the joint membership. The placement leader's log now counts as evidence too, and a miss repeats the set-up. |
| `MoveSimulation` | Weaker, and restored | A sole voter's old disk is a documented exception. The correction also excluded every restore while a group had no leader. Those occur again, and the 60 seeds pass. |
| `StaleMembershipTest`: the interrupted move | Weaker, and restored for a changed rule | It no longer required the stale replica's deletion. A healed partition alone does not cause that, so the test delivers the removal in place of placement. |
| `BalanceTest`: three hot shards | As strict, for a narrower case | The old test fails with its seed. [Stripes cool its shards](../bugs/hot-shard-test-lost-its-hot-shards.md), which makes it wrong; those rates were not measured again. The case no longer runs with stripes. |
| `SurvivingChildTest` | Stricter | Two cases require recovery with exact values, instead of a kept copy or a stopped parent. |
| `RespFuzzTest`, `ScanRestartTest`, `LogicalWritesTest`, `StripePlanningTest`, `FaultSimulation`, the fixtures | As strict | No assertion was lost. `ScanRestartTest` counts snapshots only on running servers. |
| `ServerStorageTest`, `SlowScans`, `expected-failures.txt`, the restorations of `1b359e59` | Stricter | More damage, no lost snapshot, and no exemption for most fixed bugs |
| `GrowingGroupTest` | New | An expected failure that scripts [seed -1315](../decisions/move-simulation.md), and a passing case with a recovered learner |

## From `3923dc48` to `84995378`

A model reviewer read the changed lines of the tests, `checks/`, `.ci`, the examples, the simulator and the benchmark, and compared
`checks/bugs` with the testers' originals. No third model checked the restorations, which only reject more.

### Weaker, and restored

| Test | Was the old test wrong? | What was lost | Now |
|---|---|---|---|
| `SimCluster` starts at cluster version 2 | No | No fault seed ran at version 1, as a cluster does until `upgrade finalize`. | The earlier seed ranges and `failed-seeds.csv` run at both. At version 1, 253 of 254 cases pass. **Seed 500007013696 still leaves a shard down after `accept-loss`**, and is an expected failure. |
| `ContentionTest`: the overloaded key | Only on other seeds, where the balancer moves the leader away from the load | The case with balancing | The old case passes, and runs beside the three with fixed leaders. |
| `SharedConnectionTest` | Yes: a failed `TXN.EXEC` cannot say "not committed". | Any command could report its code either directly or inside `OUTCOME_UNKNOWN`. | One form for each command |
| `RetryPolicyTest` | Yes, likewise | The code that the caller sees | Both codes are asserted. |
| `checks/history.py`: `Step.code` | Yes, likewise | It removed the `OUTCOME_UNKNOWN` prefix from any command's error. | Only from that of `TXN.EXEC` |
| `checks/history.py`: `may_have_committed` | No, and it was unchanged | A read's new `OUTCOME_UNKNOWN` excused a later commit on its connection. | That commit must not apply. |
| `checks/error_rules.py`: unreachable owners | Yes: [a cut-off server cannot confirm a rollback](../bugs/unconfirmed-token-rollback.md). | Both codes were accepted for both kinds of token. | `UNAVAILABLE` with `READONLY`, or else `OUTCOME_UNKNOWN` |
| `replay_checker.py`: `ERROR_ENDS_TOKEN` | Only for a commit on another connection | The same connection was exempt too. | Only another connection is exempt. |

Each of the last four has a planted history that the earlier rule accepts and the restored one rejects.

### Weaker, and not restored

| Test | Note |
|---|---|
| `checks/bugs/run` | `expected-failures.txt` still listed the scripts of fixed bugs at this commit, so their return would not fail the run. A script is skipped without a failure if the history lacks its old release. |
| `ClusterObserver`, `WaitForGraph` | Intents are edges, since a cycle through them is real. They come from the servers' own tables. `RequestCycleChecker` requires that each reported key was requested, but not that the request was still unanswered. |

### As strict or stricter

| Test | Verdict | Note |
|---|---|---|
| `DeadlineTest`, `ClientFaultTest`, `StockClientScenarios` | As strict; the old test was wrong | They require `OUTCOME_UNKNOWN` and the old code as the call's own. |
| `IdempotencyTest`, `RespIdempotencyTest` | As strict; the old test was wrong | They required that a format 1 value confirms a payment, and that a cut-off leader issues a token. The old schedule remains in a new case. |
| `AuthenticatorTest` | As strict; the old test was wrong | It required that the last user cannot be revoked. |
| `TokenFaultTest` | As strict; the old test was wrong | It required `LOCK_TIMEOUT` without a wait. The time limit is the same. |
| `MembershipTest`: old disks | As strict, for a changed rule | A replica is now deleted only after a member's confirmation, so the partition heals first. It must stay `RECOVERING` until then, and still no vote may be requested. |
| `ContinuousBackupTest`, `FatalErrorTest` | As strict | Exact values of changed constants: a TTL margin of 750 ms, and the revoked epoch |
| `AdditionTest`, `UpgradeTest`, `CallQueueTest`, `FakeServer`, `SimRespCluster`, `ExecutionTest`, `SnapshotPinTest`, `RaftSimulation`, `SimDisk` | As strict | Explicit versions and extended fixtures |
| `TargetErrors`, `JavaExecutor` | As strict | They record a call's own code, so no abort becomes an unknown outcome. |
| `LedgerReconciler` | As strict | It still compares every key at one timestamp. |
| `unfinalized-execute-applies-twice.py` | As strict | Its digest assertion moved unchanged to `unfinalized-execute-ignores-digest.py`, an open bug. |
| `VoteChecker`, `SimCluster`, `SimNetwork`, `CycleAgeChecker` | Stricter | Votes and outcomes after an accepted loss, the frame limit, and queue order above 48 clients |
| `checks/resends.py`, `rings.py`, the `LOCK_TIMEOUT` rule, `.ci` | Stricter | An error speaks for every copy, only a fault excuses a slow ring, and an unknown outcome excuses a lock for 10 s. |
| `checker.py`, `LOCK_TIMEOUT_TRUE` | Stricter | Two exemptions are gone, and merges are counted instead of inferred. |

## The `LOCK_TIMEOUT` rule after `bffeb33`

**Model-labelled verdict: weaker, because the old rule was wrong; approved after two gaps were closed.** The old rule
[failed a run](promise-check.md#the-violation) in which a plain `MSET` timed out 1.68 s after it could start. At `bffeb33`, `docs/resp.md` already
said that a plain command starts after all earlier commands of its connection, waits 1.3 s for a lock, and ends within 2 s.
`docs/guarantees.md` said that keys in doubt stay locked. The record has no lock table, so the holder is inferred.

The first correction of `checks/error_rules.py` accepted a holder in the same pipeline at any age. It also counted the time behind
other commands of the pipeline as a lock wait. The reviewing model closed both gaps; no third model checked that edit, which only
rejects more. The table shows mutations of the five attempts on the two keys.

| Mutation | First correction | Final rule |
|---|---|---|
| None | Accepted | Accepted |
| The wait is 1.2 s | Violation | Violation |
| The preceding `MSET` succeeds, gets `UNAVAILABLE`, or has other keys | Violation | Violation |
| The unknown outcome is later in the pipeline | Violation | Violation |
| The preceding commands are 12 s earlier, so 2.07 s of the wait is within 10 s of the unknown outcome | Accepted | Accepted |
| They are 13 or 60 s earlier | **Accepted** | Violation |
| The unknown outcome is on another connection, 12 s earlier | **Accepted** | Violation |
| The wait is 0.1 s, and the unknown outcome is on another connection or three commands earlier | **Accepted** | Violation |

The whole record of `bffeb33` fails the old rule and passes the final one, with 1,572 cases. That of `6757dbb` passes both, with 1,491.
The first correction did not verify either within 50 s. The rule now searches for holders only for plain writes, and a record takes 10 s.

The 10 s after an unknown outcome is the check's own bound: the documents set none. A longer doubt, or a blocked plain read or `INCRBY`,
would still be reported although it is documented. Behind a `TXN.EXEC`, the wait is still measured from the sending of the command.

## From `2294d84` to `7651d18`

The review read every removed and changed line of the tests, `checks/`, `.ci` and `examples/check`. A second model read those of the
tests and `checks/` from `f4813b2` on.

| Test | Verdict | Note |
|---|---|---|
| `checks/error_rules.py` | Weaker, because the old rule was wrong; its gap is closed | It required 10 s before a plain write's `LOCK_TIMEOUT`, where `docs/resp.md` says 1.3 s. That now suffices while a `TXN.EXEC` that names the key was running or had an unknown outcome. The four recorded cases waited 1.70 to 1.77 s, each on a key of one request. All four fail again if their wait is cut to 1.2 s, or their `TXN.EXEC` to 1 s. An unknown outcome has no time limit, so the rule cannot tell a leaked lock from one in doubt. The final read of `checks/resends.py` now locks those keys, and fails on a lock that remains. No leak was planted to show that. |
| `LockTableTest`: inherited ages | As strict, for a changed rule | The threshold that it tested was [removed on purpose](../decisions/grant-order.md#inheritance-without-a-threshold). Both ages are still exact, and a holder still inherits nothing from itself. |
| `VoteChecker`, `AttemptFaults`, `EarlyReleaseFaults` | Stricter | The old comparison remains, and outcomes are compared too. It is the first filter of every seed without an accepted loss. It lost the attempt seeds inside that range, whose votes may be lost. |
| `FaultSimulation`, `FaultSimulationTest`, `StripeChurn`, `TransferLoad` | Stricter | A new range of seeds from 100,000,000,000. The other seeds draw the same numbers. |
| `SheddingTest`, `SlowServerTest`, `ContentionReportTest` | Stricter | Exact transfers, a write stall's verdict, and 950 ms, as restored below |
| `SlowServerPlanningTest` | Stricter | The shared condition includes a write stall. |
| `StripedCounterTest` | Stricter | 350 ms instead of 1,500, and the settlement must commit. |
| `ClusterObserver` | As strict | A `Release` ends a transaction only if its coordinator has closed it. An abort does both in one turn, so only a release of stripes differs, and that keeps its edges. They are still read from the lock tables, so a released stripe has none once the message arrives. It misses no cycle, because it only keeps more edges. The old rule would have dropped the waits of a transaction that continues. |
| `ClientResults`, `CounterRun`, `FleetClient` | As strict | A reason has its label appended. |
| `AcceptLossScenario` | Stricter | A seed no longer ends early if a slot has no copy. |
| `SharedConnectionTest`, `DeadlockFixture` | As strict | An extracted function, and a field that tests can set |
| `RecoveryRun` | Stricter | One reason for `ABORTED` is no longer excused. |
| `AcceptLossTest` | As strict | An extracted function |

The second model also read the product changes `745b52e`, `601592a`, `7afe1bf`, `18b29bc`, `5b4406c` and `fdba44e`. It found one fault, a
[loss that was accepted on old replies](../decisions/accept-loss.md#a-loss-that-rests-on-old-replies). `601592a` relaxes its timestamp check for good in a shard
that has accepted a loss, and not only for the transactions of that time.

## From `c272b4d` to `2294d84`

The review read the removed and changed lines of the tests, `checks/` and `.ci` up to `2294d84`. It did not review the
simulated fleet's new cost model, or rerun the process-level tests and `checks/`.

### Weaker, because the code fails the old test

| Test | Old limit | Now |
|---|---|---|
| `successorOfADominantLeader...` | The default settings | Restored from `eea03ff` with striping disabled. With stripes the successor leads 7 shards instead of 1, because none is dominant. A [striped case](../decisions/slow-machines.md#sheddingtest) bounds p99 instead. |
| `standingQueueIsStillReported...`, new in this period | 220 ms of a standing 300 ms queue are reported after 10 s | 172 ms. A longer route becomes the baseline after 4.5 s instead of 5 s. A curve that passes both forms [costs 13 to 19% of the commits in a long overload](../decisions/congestion.md#a-slower-rise-of-the-baseline), so it was not restored. |
| `addsPassTheNextReader...` | Adds pass a reader for twice as long as the last one blocked them | Three times as long, on purpose, since `9582fb2`. The assertion is still exact. |

### Weaker, and restored

| Test | What was lost |
|---|---|
| `settlementBehindStalledAddReleasesTheOtherStripes` | While a locking read waits for one stripe, a credit to another commits within 350 ms. Behind an undecided add it took 1,449 ms, and the read was aborted. `settlementBehindAnUndecidedAddReleasesTheOtherStripes` has the 350 ms again, and requires that the read succeeds. [On slow links the timeout is longer](../decisions/striped-counters.md#a-locking-read-that-releases-its-stripes). |
| `RecoveryRun` | `12f9464` excused `ABORTED` "while it blocked another lock holder" without need. With the old list, seeds 0 to 7 and the spikes 8, 12, 16 and 20 pass. |
| Every simulated cluster | Two outcomes of one transaction threw an exception. Then they only raised a counter, which scripted tests and the oracle ignored. `SimCluster` now fails on it, until a test accepts a loss. |
| `serverThatWaitsForItsOwnMachineIsEvacuated` | The verdict, the exact leaderships, and its rate of 300 payments a second. A write stall had no verdict, until its signal was restored. |
| `ContentionReportTest` | The longest wait of 950 ms had become 905 ms, because a withdrawal restarted it. The report now includes the withdrawn wait. |
| `SheddingTest` at a slowdown of 10 | Exactly three transfers had become four, and then three or four. The old assertion passes with its seed, [and in 20 of 24 seeds](../decisions/slow-machines.md#sheddingtest). |
| `PeerHealthTest` | The timeout of exactly 2,000 ms. With a congestion allowance of 100 ms it is now 2,100 ms, and a second test has none. |

### As strict or stricter

| Test | Note |
|---|---|
| `TimestampLoad` | It ignores a snapshot that lacks both keys. With the bug of `cc40bfe` planted again, the first seed, 750,000, fails. |
| `HotCounterTest`, `HotCounterCycle` | The same assertions, without withdrawals. They test the detector on commits that keep their adds, which still occur. `CommitAttemptTest` covers the default. |
| `HotCounterCommitTest` | With stripes. Its 15 cases also passed without them. |
| `StripedCounterTest` | A stale hint may no longer cause `ABORTED`. |
| `LinkedConvoyTest` | No transaction may fail. Its backlog was above 500, and is now 300 to 700: the lower bound is only a precondition, and the upper one is new. |
| `prepareThatIsQueuedOnAnotherShardIsAborted` | Two puts instead of two adds, which would be withdrawn before the split aborts them |
| `LockTableTest`, `StalledCounter` | No add passes a settlement after its convoy. |
| `StarvationTest`, `LockTableInvariantTest`, `KnotFailoverTest`, `ExecutionTest`, `ContentionAdmissionTest`, the oracle | Restored to the limits of `eea03ff`. Only a victim's own retry is kept from the readers, where any next reader was. The oracle's [restored checks](../decisions/deadlock-oracle.md#restored-checks) still fail some seeds. |
| Two rows of `SlowServerTest` | Moved to `SheddingTest`, with 2 s instead of 7 s |
| `ResumableScanTest` | It became `ScanRestartProcessTest`, which also requires one snapshot. |
| `DataDirectoryTest`, `FormatVersionTest`, `ServerStorageTest`, `CodecFuzzTest` | New version numbers. The older formats are still covered. |
| `PointInTimeProcessTest`, `FeedLoad`, `checks/faults` | An outage, slow scans and settlements were added. |
| `VoteChecker` | It compares the votes of one attempt, which is what a vote refers to. |
| `StripeChurn` | It requests fewer merges, but 64 seeds still committed 3,328 removals of stripes. |
| `RaftMessageInvariants` | It forgets commits only where a test accepts their loss. A seed of that kind ends early if a slot has no copy. |
| `BackupFileTest` | Format 2 has the same damage, and no longer compares the trailer. Format 3 samples its middle; one run with a flip and a truncation at every byte passed, in 11 s. |
| `AuthenticatorTest` | Its two partly copied files are among twelve mistakes. |
| `checks/error_rules.py` | A plain command's `LOCK_TIMEOUT` needs 10 s instead of 1.8 s. One new workload expects the documented 1.3 s. |
| `checks/ledger_workload.py`, `SimRespCluster`, `FakeLoop`, `FormatVersionTest`, `PlannerFixture`, `ClusterReportTest` | More load, a stricter fixture or a new message, with no looser assertion |
| `FullDiskTest` | It never ran, and now must run in CI. |
| `RetriesTest` | Deleted with the benchmark's rule that `UNAVAILABLE` ends a load. `BatchSchedulerTest` covers its replacement. |
| The simulated fleet's tests | The same seeds and limits on a machine model with more costs |

### Bugs planted in commit attempts and stripes

In 64 ordinary seeds, 726 commits followed a reservation, 414 a refused write to a striped counter, 1,980 added stripes
and 64 funded a home value. Yet seeds -30 to 100 caught only 3 of 12 planted bugs: random replays rarely hit a running commit,
and a home shard is rarely the last to learn of its stripes. `AttemptFaults` aims at both.

| Planted bug | Seeds -30 to 100 | 60 seeds from 250,004 | Scripted test |
|---|---|---|---|
| A withdrawal drops a direct lock | The 1st | Not run | Not run |
| A withdrawal keeps only the first read's locks | The 1st | Not run | Not run |
| A prepare does not end the earlier attempt | The 7th | Not run | Not run |
| Recovery takes an earlier attempt's vote | Missed | The 1st | New |
| A late withdrawal aborts a later attempt | Missed | The 1st | Existing |
| A shard keeps only the first attempt's fence | Missed | The 1st | New |
| A new leader forgets undecided stripes | Missed | The 8th | New |
| A snapshot misses stripes that apply after a later add | Missed | The 11th | New |
| A home shard declines while its stripes are undecided | Missed | The 12th | Existing |
| A deposed leader commits an earlier attempt | Missed | Missed | New |
| Funding has no floor | Missed | Missed | New |
| A decline does not confirm the reads of a shard that withdrew | Missed | Missed | New |

Reading the code found no wrong answer. Neither did 96 of the new seeds, or 640 seeds that added their faults to the feed,
timestamp, early release and accepted loss ranges. The reading noticed that a decline which a withdrawal overtakes loses its read locks,
and wrongly judged it rare. The oracle then showed that every retry could end in `UNAVAILABLE`, and `480d7d8` fixed it.

## From `eea03ff` to `c272b4d`

These verdicts cover the tests, `checks/`, `.ci` and `examples/check` of `eea03ff`.

### Weaker, because the code fails the old test

| Old test | Old limit | Now |
|---|---|---|
| `LinkedConvoyTest` | An add that holds one counter leaves the long queue of another, so a settlement of the first proceeds within 1 s | The rule was removed, and the settlement waited. The test only required that the queues drain within 2 s after the stall. `CommitAttemptTest` has the old scenario again, with a limit of 20 ms. |

### Weaker, and restored

| Test | What was lost |
|---|---|
| `CycleLimitTest` | That the survivors of a long ring commit and leak nothing |
| `CounterWindowTest` | That a hot counter on a slow disk fails no commit to another key; recovery within 1 s; the exact number of lock owners |
| `SheddingTest` | Slow loops on a machine that is otherwise healthy. That a loop ten times slower, and a dominant shard's successor, lead one shard after 2 s; [two details differ](../decisions/slow-machines.md#sheddingtest). |
| `BackupProcessTest` | A restored key could expire 60 s early instead of 1 s. |
| The oracle | Edges between waiters, at the old size of up to 48 clients; retries after the load with `--large`. [Both still fail some seeds](../decisions/deadlock-oracle.md#restored-checks). |
| `longQueuesWithOppositeOrders...` | That the queues have no cycle after 2 s, while their holder remains |
| `LockTableTest`, `StarvationTest` | Blockers passed a head 16 times instead of 8. A retried victim joined the readers again. A new head renewed the limit on generations. Ten successive writers had become one. |
| `StalledCounter` | That none of 10,000 adds passes the settlement |
| `KnotFailoverTest` | Its first limit of 1 s had been raised to 2 s. |
| `ExecutionTest` | Its setup paused between 1 MiB writes, which were refused while the store was idle. |
| `ContentionAdmissionTest` | A pause hid a release that a server without the replica dropped. |
| `ERROR_CODE` | Any error could follow another. The code must repeat again, unless the token's owner is unreachable. |

### A behaviour was removed on purpose

| Test | Removed behaviour | Covered by |
|---|---|---|
| The client's rollback after an exception | A decline is validated instead. | `DeclineTest` |
| `CounterWindowTest`'s windows, `ReportedDelayTest` | Waits at the coordinator | `HotCounterCommitTest`. Its cycles now need one `DEADLOCK` in 500 ms. An overloaded shard may refuse any of its keys. |
| Commits of a closed connection apply | They are cancelled. | `HotCounterCommitTest` |
| `SlowdownEstimateTest`, `HotShardPlanningTest`'s rotation | Slowdown factors | `SlowServerTest`, `hotLeadershipLeavesASlowServer` |
| `twoEmptyDisksRecover...` | Automatic recovery without a quorum | `QuorumLossTest`: the same 301 values, once the loss is accepted |
| `WallClockTest`: rejected and adopted clock steps | Expiry by the wall clock | A step changes no lifetime. |
| `EXPIRED` | Expiry within 250 ms across a restart | It may be 5 s and the downtime later. `NOT_EXPIRED` lost its 250 ms tolerance and its exemption under skew. |
| Successors and `moveBefore` in `StarvationTest` and `LockTableTest` | Queues in arrival order | Inherited ages, with the same 16 handovers. A reader beyond the second generation is refused, as before. |
| A ring of 4,096 times out | The limit on a cycle's length | A ring of 10,000 has one victim. |
| `RespIdleTimeoutTest`, errors that stick to a connection | Transactions bound to a connection | `TokenFaultTest`, the RESP scenarios |
| `RelayRouterTest`, `RelaySelectorTest`, `TurnPacerTest` | Batching relays and the turn pacer | `BrokenLinkTest` still covers a broken link, now also on five servers. |
| `restore --overwrite` replaces a key | It is refused. | `SingleServerTest` |

### As strict or stricter

| Test | Note |
|---|---|
| `RetryStateTest`, `WriteBufferTest`, the client's idempotency tests, `AdmissionTest`, `HistoryCheckerTest` | Moved or extended |
| `recoveryEndsWhenTheBestReportedLogIsLost` | It loses the entry through an old disk image instead of a slow disk, with the same assertions. |
| Expiry after a leader change, from `CommitRecoveryTest` | `ExpiryTest` allows no early expiry instead of 150 ms. |
| `UNAVAILABLE` changed to `ABORTED` | Each assertion still names one code. |
| `VictimChecker`, `HotCounterTest`, `longQueuesWithOpposite...` | A cycle through a deposed leader is now a violation. There are 12,000 holders instead of 3,000, and 1,000 waiters must commit. |
| The oracle's drain limit | Unchanged up to 48 clients, the old maximum |
| `clientThatStopsReading...` | It waits up to 25 s for the disconnection, which is the old lock timeout. |
| `GroupCommitterTest` | The refused client no longer gets `OVERLOADED` at once, because the server retries. The other client's result is unchanged. |
| `failed-seeds.csv` | Unchanged. The simulation draws more, so these seeds no longer replay the schedules that failed. Each now names [a scripted test](../bugs/simulation-bugs.md#a-scripted-test-for-each-failed-seed). |

### Faults found by reading the code

Each has a test that failed before its fix. No simulation seed had found them.

| Fault | Test |
|---|---|
| A resent read timed out in its key load after the prepare, and released the prepared transaction. The acknowledged commit was visible on one of two shards. | `resentReadThatTimesOutInItsLoadDoesNotReleaseThePreparedTransaction` |
| A direct lock request had no answer if its replica closed during the load. | `directLockThatWaitsForALoadIsRefusedWhenTheLeadershipEnds` |
| A resent pin omitted a counter whose merge was evicted, so its page would throw at the coordinator. | `stripedKeysAreNotListedOnceTheirMergeIsEvicted` |

## Seeds 620563 and 621272

Both failed on `f3ad843`, in a batch of 16,000.

| Seed | Cause | Change |
|---|---|---|
| 620563 | The network delivered a crashed coordinator's prepare 9.2 s late, and it committed 3.5 s after the final read. Its client had got `OUTCOME_UNKNOWN`, so the guarantees allow that. `FeedAudit` assumed that nothing commits after the final read. The client guide made the same assumption: it implied that a null from `getOutcome` is final once every call has ended. | The guide is corrected. The simulation takes a snapshot timestamp directly after the final read, and the audit compares that read with the replay up to it. A later commit must belong to an attempt that no reply or read has shown as committed. The seed still has its late prepare. |
| 621272 | An asynchronous call gives up on `OVERLOADED` when its retry budget is used. The simulated backup makes asynchronous calls; the real one blocks, and was not affected. The real `restore` is asynchronous, so an overload could end it. | `withBoundedConcurrency`, which backup and restore set. The simulated backup uses the production options instead of its own. |

The first guess for 620563 was a locking read that missed an add on a stripe. The trace showed that the add came later.

### The independent check of `3c7f0d9`

**Model-labelled verdict: both diagnoses are right, but the new audit was weaker, and seed 621272 passed by accident. Both are corrected.**

| Question | Finding |
|---|---|
| Was the test wrong in 620563? | Yes. T51's coordinator sent its prepare and crashed at 1,130 ms. The final read ended at 6,802 ms, and the prepare arrived and committed at 10,353 ms. The replay differed by exactly its add. No promise limits when an unknown outcome applies. One sentence of `docs/guarantees.md` did, by saying that a closed connection cancels an unlogged commit; that needs a live coordinator. `delayedPrepareOfTheOnlyParticipant...` scripts the case. |
| Was the test wrong in 621272? | Yes: the real backup blocks, and so has no retry budget. The system had the fault in `restore`. The simulated backup's retry timeout fell from 1 h to 10 min, which is stricter. No test overloads a real `restore`. |
| Did the fix make 621272 pass? | No. It also passed without the change to `Call`, because the added snapshot changed its schedule from 7,699 ms on. |
| Was the new audit as strict? | No. Nothing compared a late commit with the stored values. |

The final read's timestamp now comes from its `ConfirmLocks` message, so the snapshot is gone and every feed seed has its schedule of `f3ad843` again.
Without the fix, 621272 fails at 12,854 ms as it first did. With it, the trace is the same up to 7,957 ms, and passes.
After a late commit, the final read, the history check and the audit are repeated until there is none, so the last audit is the old one.

| Fault planted in the shard, for the late commit of 620563 | `3c7f0d9` | Now |
|---|---|---|
| It is in the feed, but not applied | **Passes** | "the feed's replay differs" |
| One of its two adds is applied | **Passes** | "observed commit lost or partly applied" |
| Its adds are applied twice | **Passes** | "unwritten value" |

`FeedAuditTest` has seven more anomalies. 500 feed seeds pass: 100 each from 500,000 and 620,000, and from 500,000 above 10¹¹, 5 × 10¹¹ and 10¹².
The check on real processes keeps the old audit, so it would still report a late commit.

**A third model's verdict on this edit, model-labelled: as strict as before `3c7f0d9`, except that an unknown outcome may commit after the first final read.**
The last audit has no late commit, so it replays the whole feed as the old one did. A wrong timestamp from `ReadTimestamps` does not make 620563 pass:
`Long.MAX_VALUE` gives "the feed's replay differs", and 1 gives "commit after the final read".

## Two fixtures that changed with the simulator's module

**Model-labelled verdict, by a model that wrote neither: no assertion, limit, load or seed changed.**

| Test | Change | Finding |
|---|---|---|
| `AdmissionTest` | `SimLoop` replaces a stub | The queueing delay has the same formula. Without the start rate limit, 6 of its 7 cases fail. The stub threw on a sent message, and `SimLoop` does not; the router still throws. |
| `DamagedFilesTest` | `ServerLoop` replaces `SimLoop` | The loop only opens the log store whose recovered entries the test counts. |

## The harness changes of `66359e8`

**Model-labelled verdict: the harness was wrong in [both seeds](final-checks.md), and is as strict now.** No check changed, and each seed fails again without its change alone.

| Change | Evidence |
|---|---|
| `AttemptFaults` copies a decision once | The product forwards only a decision that comes from its coordinator's server, so at most twice. The loop needed that server to be a follower that gets a copy. In 100 seeds from 250,004, 17,145 copies are sent and 3,969 omitted. Each omitted one repeats a copy to the same server. |
| `SimClusterClients` refuses an unknown address | The client gets the closed connection that a stopped server gives it. The old code threw there, so no seed that passed has changed. |

## `SheddingTest` at the limit of a slow server

The test is unchanged, and passes with its seed. On `4700fc4` and shortly before, its scenario gave:

| Slowdown | Seeds with three transfers | Mean score 4 to 8 s after the slowdown, as a multiple of the limit |
|---|---|---|
| 9 | 22 of 24 | 0.99 |
| 10, as in the test | 18 of 24 | 1.09 |
| 11 | 11 of 24 | 1.14 |
| 10, without deferred followers | 8 of 12 | 0.89 |

In all 84 runs the straggler had one leadership after 2 s, and no later sample, 2 s apart, had more. Each fourth transfer took its last leadership,
except one at 11 between two healthy servers. At 10 these are seeds 2, 4, 9, 11, 17 and 21; [earlier](../decisions/slow-machines.md#a-fourth-transfer) they were 3, 9, 14 and 21.

So the scenario is at the detector's limit, and noise decides whether the verdict comes within 14 s. The guess that a deferred follower's batches cause it
was wrong: without them the mean falls, but as many seeds get a verdict. No product change is proposed. A higher limit would only move the boundary, and
withhold a verdict that helps: at 10, the median p99 of the last 2 s was 37 ms with it and 42 ms without.

`standingQueueIsStillReported...` stays at 172 ms, for [the measured reason](../decisions/congestion.md#a-slower-rise-of-the-baseline). That was not measured again.

## Replication seed 7021845

**Model-labelled verdict, by a model that did not write the change: as strict.** The simulation injects a disk or identity fault only
while no other is unrepaired. It took a paused process of server 2, which its duplicate had replaced, for a current one, and duplicated
server 3. Both then counted as lost disks, and the groups stopped and said so, as documented. An identity is now settled only while all
servers run unpaused. No assertion or limit changed, and `RAFT_QUORUM_LOSS` seeds still lose two disks on purpose.

## Seeds 9000181 and 7612585

**Model-labelled verdict, by a model that wrote neither change: both are as strict, and both old harnesses were wrong.**

| Change | Evidence |
|---|---|
| `7d16517`: `RaftSimulation` restarts a replaced server once | With the old file, seed 9000181 opens one disk twice, and the simulated disk throws. With the new one it passes, and still loses a quorum. Every selected disk is still wiped. All servers run when the fault starts, and one that stops as replaced schedules its own restart. No assertion changed. |
| `51e5a9f`: `FaultSchedule` targets the sender if the receiver has not started | By reading, the old fallback was unreachable, because `getServer` throws instead of returning null. The random draws are the same, and the fault is still injected, so only runs that threw have changed. `FaultScheduleTest` passes. The seed was not replayed. |

## The set-up of `stale-counter-after-trust-disk.py`

**Model-labelled verdict on `7ccaaf23`, only read, by a model that did not write it: as strict in its verdict, and the old script
was wrong** to require that server 1 wins an election whose timeouts are random (`Elector` prefers the lower id only when two
pre-votes overlap). Only the set-up repeats, at most 5 times and before the fault, so the first verdict is final; but `leader_id != 1`
also repeats it for a shard with no leader, which failed the old script and should still fail. The author then made that case fail again.

## From `486420a9` to `4325a9e9`, and `486420a9` itself

**Model-labelled verdicts, by a model that wrote none of the changes other than the restorations.** No third model checked those, which only add cases.
"Ran" means on `0f3c11ae`. No script of `checks/` and no process test was run.

| Test | Verdict | Evidence | Note |
|---|---|---|---|
| `StaggeredRestartTest` in `d579a221` | **Weaker, and restored**; three old cases are obsolete | Ran old and new | The added second removed the stop before any saved time from all 13 cases, of which 10 still pass. The snapshot cases now run both ways. The other three fail because a server without a saved time now also awaits its shard's third voter, which [costs availability](../../docs/replication.md#restarts-and-lost-disks). A new case requires that wait and the later time. |
| `OpenClockBugsTest`, deleted in `4107be5f` | **Weaker, and restored**; obsolete | Ran | `DeadlineSkewTest` scripts the bug, but no test ran seed 300031011197 any more. It is in `failed-seeds.csv` now, and passes at both cluster versions. Its schedule may have changed. |
| `OpenStripeBugsTest`, deleted in `84fc2f52` | As strict for the bug; **its control is restored** | Ran old and new | The old fixture required a credit sum of 0 after a funding, and the stripe now keeps the 5 credits of its lost epoch. The replacement omitted the control row and the survivor's start. `lostSecondFundingLosesNoCredit` has both old rows, and requires 10. |
| `ImplicitWindowTest` in `f266479f` | As strict; the old set-up is obsolete | Ran old and new | The old schedule now returns the stored outcome. A new case requires that, and one payment. |
| `OpenCommitBugsTest`, deleted in `84fc2f52` | Stricter; obsolete | Ran old and new | The old case gets the right balance of 5. `StripeLossTest` requires it, also for a merge, a debit and a put. |
| `OpenSnapshotBugsTest`, `StartupReadingsTest` in `63c99c5b` | As strict; the wiped disk's case is obsolete | Ran new | `LostSavedTimeTest` requires the right order after a wipe, and has the control. The expected failure now shows a server of an earlier build. |
| `AcceptLossTest`, `ShardDataTest`, `UnfinalizedStripeTest` in `84fc2f52` | As strict, for a new format | Ran new | Each value is still exact. |
| `SchemaTest`, `AttemptFaults`, `AttemptCoverage` in `84fc2f52` | Two more named exemptions; otherwise as strict | Read | Both belong to the physical writes of stripes, and `StripedCounterTest` requires that a client cannot send them. The faults also target the new write. |
| `LargeWaitTest` in `6147717d` | Stricter in its pause, for a renewed notice | Ran new | The coordinator pauses for 1,600 ms instead of 950, and renews its notice after 800 ms. The leader's case and the assertion are the same. |
| `SimLoop`, `SimNetwork` in `754f6b48` | As strict | Read | They model the new notice. It has no delay or loss on an open link, so no seed tests a late one. |
| `ExecOutcomeTest`, `QuorumLossTest` | Stricter | Ran new | The old cases remain, beside new ones. |
| `GrowthTest` in `3e39aa90` | Stricter | Read | It has a third row, with a growth record. |
| `RestoreProcessTest` in `05f98893` | As strict; the old assertion is obsolete | Read | A refused resumption must replace the run id, and change no other key. |
| `replay_checker.py` in `5986f5d9` | As strict; the old rule is obsolete | Read | It required no write for a plain `DEL` of an absent key, and now requires the write. It therefore rejects such a history of an earlier build. |
| `growth-record-blocks-accept-loss.py` in `0cd7aaf9` | A narrower requirement; the old script contradicted a documented rule | Read | It required that `accept-loss` alone resumes, which the record must prevent. It deletes the record only if the messages name it, and still requires the old keys. `expected-failures.txt` no longer exempts it. |
| `stale-counter-after-trust-disk.py` in `486420a9` | Stricter | Read | A shard without a leader fails the set-up again. |
| `expected-failures.txt` | Stricter | Read | Seven exemptions are gone. The new one, `exec-timeout-at-starting-server`, is an open bug. |
