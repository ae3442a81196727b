# Independent reviews of the tests that changed for 1.3.0

Each section is by a model tester that wrote none of its changes. No verdict's limit was loosened. Changes between 1.2.0 and `09dcfe9d` are not covered here; [an earlier review](changed-tests-2.0.md) has some of them. These findings have been acted on since:

| Finding | Now |
|---|---|
| `BoundedMergeTest.mergeOfDividedRuns...` compared every 16th step | It compares every step. |
| No script upgraded from 1.1.0 under load | `upgrade/rolling-upgrade-from-d019e2ef` |
| `StandbySimulation` allowed no loss under continuing faults, and never lost the primary within a promotion | It does both. That made seed 171 fail: a move of the first shard restarts the 5 s timer, so a cancellation takes 11 s against a limit of 10. It is open, and the limit is unchanged. |
| It then ignored the result of a `promote` whose primary was lost midway | A success must have lost nothing, and after a failure a further plain `promote` must fail too. Another model found that stricter. Of seeds 100 to 179, only 171 fails. |
| `history/token-error-at-starting-server` had another fault | It is the original again. |
| The control of the steal-time test had one seed, and its trigger twelve | Both have twelve. That expected failure still differs from its original, which had only seed 1. |

**Still weaker:** half of the standby's `FAULTY` seeds excuse a reported loss, as all did in 1.2.0. `KeyFilterTest` has no ascending keys, five scripts run without the balancer, and `WriteModeTest` lacks the restore mode of an unfinalized cluster. Old seeds of the overload simulation no longer replay.

## Placement, the harness and clients

### (a) recovery/two-zone-drain-loses-quorum and the harness (03c0e9d6): stricter
- The verdict is unchanged. New: each drain must exit with 0, and a run without its trigger is SETUP. Before, round 13 went on without it and could report HELD.
- **Trigger:** 10 of 13 rounds (7 of 8 on the real build, 3 of 5 on the mutant below). All 10 runs reached it in their first or second round.
- **Real build:** 7 of 7 held, and `--control` held.
- **It still finds its bug:** a scratch copy without the `jointSuccessor` branch of `ReplicaAgent.advanceReconfiguration` gave SHOWS in 3 of 3 runs.
- **The report works.** SHOWS printed 8 servers' logs and the last commands (11 kB). A drain of server 99 gave exit 2, with that command's error and `status` (13 kB). A forced miss of the trigger gave
  "no move began from four voters". `LocalCluster` with TLS also reports. The runner's limit of 24,000 suffices for 8 servers.
- Small weaknesses, none of the verdict: (1) after SHOWS the 4 recorded commands are all `status --json` polls, so the drains' output is gone, and there is no plain `status`, which only an exception adds.
  (2) `__exit__` records before it stops the servers, without try/finally (by reading). (3) A second drain that fails at once is still summarized as "the second drain moved nothing", after 30 s; its real error is in the report.

### (b) RepairPlannerTest (302ad485) and WallClockIndexTest (5de32c0e): both at least as strict
- RepairPlannerTest: the two old cases keep their assertions. Their fixture had to change: the old one has no group report, so both old cases fail on the new code, which requires one by design.
  They are not vacuous now: without the wait for a first report, 3 cases fail, including the first old one; with an endless wait, the second old one fails.
- **Two mutants survive** all 7 cases: deleting `group.configVersion <= info.configVersion()` from `ReportTable.isCurrent`, and deleting `leaderId != 0` with the term check.
  `createLaterShard` raises the term and the version together, so either clause hides the other. Add a case with only a later version, and one without any group report. It is a gap in the new cases, not a weakening.
- WallClockIndexTest: the old file passes unchanged on the new code. `addPoll` now goes through `confirmSample` with the same sample, and no assertion changed. Without the second poll, the new case fails.
  It does not cover the wiring in `pollServers` (by reading).

### (c) clients/closed-client-denies-commit.{py,mjs}: as strict
The only change is the bound of 100 repeats; the verdict is the same. The original was not run.

| Clients | Trigger | `--control` |
|---|---|---|
| 1.2.0 (a copy of its sources, with its server) | SHOWS in both languages: `OUTCOME_UNKNOWN ERR`, balance 5 | HOLDS |
| New | HOLDS: only `OUTCOME_UNKNOWN`, balance 5 | HOLDS: `OUTCOME_UNKNOWN OK`, balance 5 |

The bound could only hide an `ERR` after the 100th call; the bug gives it at the second. As before, the verdict looks only for `ERR`, so another denying code, or a balance of 10, would pass.
Stricter: every code is `OUTCOME_UNKNOWN` or `OK`, and the balance is 5.

## Upgrade and recovery

By reading the diffs, unless a run is named.

| Test | At least as strict? | Notes |
|---|---|---|
| released-schema.txt | Yes | I recorded it again from the jars of 1.2.0, with that release's `Schema` class: 474 lines, all identical except the two missing `Witness` types. This release keeps those bytes opaque (`ReplicaTable.openStoredReplicas`), so no layout of theirs can change. `SchemaTest` is unchanged. |
| upgrade/rolling-upgrade | For 1.2.0, yes. **For 1.1.0, no.** | Only the release and the version number changed. But the changelog still promises a rolling upgrade and a rollback from a finalized 1.1.0, and no script now takes that path under load with 1.1.0's client and continuous backup. I ran it once with 1.1.0 as `OLD_LAUNCHER`, unchanged, and it held (4 audits, about 130 s). So the fix is to run it for both launchers. |
| upgrade/version-1-needs-a-stop, and the other `LAUNCHER_1_1` scripts | Yes | A word diff of all of them shows only the renamed variable. It maps to d019e2ef, the former `PREVIOUS_RELEASE`. |
| upgrade/data-of-5931ab18, rolling-upgrade-with-standby | New | The second compares each snapshot with its own first read and a zero sum. It does not require that a snapshot has the payments acknowledged before it. |
| upgrade/exclusion-record-of-old-release, against leads/bypassed-holder-loses-commits | Yes for the lost commit, with two omissions | It is stricter in also judging the early read, and in counting an error as wrong. **Omitted:** (1) the `SET other 1` after an early answer, which made the replicas differ; harmless, since a wrong early answer already fails. (2) The 6 s after the payment, in which 1.2.0's servers 1 and 3 could change records. It has no control. `upgrade_author` accepts either result of `trust-disk`; a wrong acceptance then shows only through the final values. |
| `SnapshotLayersTest` | Yes | The boundary moved from 2/3 to 3/4 with the code's. Only additions otherwise. |
| `ClockFileTest` | Yes | The same shift. Version 2, which 1.3.0 still runs, takes the same branch as 3. |
| `RaftCluster` | Yes | The default is now 4. Replication code has no branch on version 4, so version 3 loses nothing. |
| `ClientOutcomeTest` | Yes against 1.2.0 (the file is identical to 5931ab18's). Against 1e73e0a1, one case fewer. | `executeWithAnEqualRequestDigestStillComparesTheOperations` tested the withdrawn behaviour. Its deletion restores a promise of 1.2.0: an equal digest returns the first outcome for other operations. |
| `LostLogTailTest` | Stricter | `3, 3` must now detect the loss, and there are two new cases. |
| `ServerStorageTest` | Stricter | The sequence must now be saved when the entry is acknowledged, which covers the idle, closed and killed cases. `checkLossIsReportedUntilAcknowledged` keeps another caller. The torn-file test went with its file. |
| `LossOperator` | Yes | Skipping a paused server matches the real command, and adds the case of KB195. A paused *member* now only delays a listing. |

## Standby

Compared by reading `git diff 1e73e0a1..893243b0`.

| Test | At least as strict? | Reason |
|---|---|---|
| `StandbyTest` | Yes | No assertion changed or was removed, and the fixture moved verbatim. `promote(true)` became `LOSSLESS`, except in the one test that expects a loss (`ALLOW_LOSS`). Four tests are new. |
| `StandbyProcessTest` | Yes | Only `--allow-loss`, which is the former default. It does not assert that a plain `promote` first exits with 1; that would be one line. |
| `checks/actors` | Yes | `--allow-loss` only where the primary is killed. The other scenario still requires `lossless`. |
| `StandbySimulation` | Yes in its verdicts, with two losses of coverage | Stricter: `FAULTY` must be lossless, and with a lost primary the default must fail first. See 1 and 2. |
| The copy of leads/unfenced-primary-promotion-reports-no-loss | Verdict yes; the trigger differs | The new verdict includes the old one (exit 0, lossless, all payments and a fenced primary are now required). See 3. |
| The copy of leads/interrupted-source-change-loses-commits | Yes | The old verdict is included, and a non-zero exit now fails. It waits for the wrong address in `problems` instead of `source`, which is the same point of the command. See 4. |
| leads/connecting-standby-answers-nil | It still tests its cause, but less of its interval | See 5. |
| leads/cut-off-server-sets-earlier-time.py | Yes for the order; it no longer requires the two servers to commit alone | See 6. |

1. `FAULTY` now uses only `LOSSLESS`, and `ALLOW_LOSS` runs only with a healthy, poor or lost link. The former default, a promotion that may lose commits **while faults continue on both clusters**, is no longer simulated. It was a quarter of the seeds. Draw `ALLOW_LOSS` for `FAULTY` too, with the old verdict.
2. With a lost primary, the plain promotion fails before it can set a fence, and the standby has no faults. So "a fence, a cancellation, then `--allow-loss`" never occurs; standby/isolated-server-lifts-fence is there. `awaitServerLinks` also excludes a cut server beside a lost primary. The 10 s limit is now per command (20 s in all), which follows from the new promise; `POOR_LINK` has only the 180 s timeout.
3. The promotion now waits behind a slow link instead of a cut server, which followers now replace. It still reaches "fence logged, commits missing, `unfence`, more payments, repeat". It does not assert that the first promotion was cancelled, but a continued one would fail its verdict. Its docstring still describes the cut server. Neither version covers an `unfence` after the last check was sent (standby/late-check-misses-unfence).
4. It covers only a finalized standby. Before `upgrade finalize` a new source still takes effect at once, so the original bug remains there.
5. It fails again if the `CONNECTING` refusal is reverted, because the text "standby" appears with the same control that refuses reads. But for the same reason its start moved: the replies between the write mode and the first control (the emptiness check) were counted before and are not now, and they are still nil. That is a narrowed promise, which docs/standby.md states, and is reasonable. It has one shard, so it cannot see the interval in which only the first shard has the control. An interrupted `start` can stay in the emptiness check for good, answering nil and refusing writes, until it is repeated.
6. If the two commit, the same idempotency key makes the later `commit_key` a repeat, and `setdefault` takes the first timestamp, so the old verdict applies unchanged. If they wait, the commit must succeed after all servers return, and is checked too. Weaker only in availability: the result of the 40 s attempt is dropped, **also in `--control`**, where the original required it. Log it, and decide whether the control must commit there. Otherwise a regression that stops those two servers for another reason passes unnoticed.

### Runs
Only leads/connecting-standby-answers-nil was run: it held, but with **one** `UNAVAILABLE` sample before the copy was complete, on busy CPUs. It has no set-up check that it saw the `CONNECTING` interval, so it can pass without testing anything. Hold the primary (SIGSTOP) for a second to make that interval certain. I did not rerun the others or revert any fix; their verdicts above are from reading.

## Backup and feed

By reading `git diff 1e73e0a1..34b8aba2`; the unit tests were not run. `StandbyTest` and `StandbyProcessTest` are reviewed above.

| Test | At least as strict? | Reason |
|---|---|---|
| `ObjectBackupTest` | Yes | No assertion changed. `aWrongOrMissingKeyIsNamed` clears its store because a header is now written once; it still checks an unencrypted backup against a key. Five tests are new. |
| `WallClockIndexTest` | Yes | `addPoll` passes the same sample through `confirmSample`, and both polls return it, so every old case has its old input and verdict. One test is new. |
| `BackupJobTest` | Yes | The three assertions are unchanged and in the same order. One test is new. |
| `WriteModeTest` | Yes in its verdicts | No assertion changed, and three tests are new. Every `RESTORING` mode now has `coversMarkers = true`, so the class no longer covers the mode that 1.2.0 and an unfinalized cluster use. |
| `RestoreProcessTest` | Stricter | The superseded run is now tested with `--prefix` too. |
| `AccessGuardTest` | Yes | Only additions. |
| `operator/key_patterns_and_audit.py` | Stricter | It adds a refusal that must write nothing, and keeps the old comparison. |
| `outcomes/mixed-cluster-keeps-feed-order.py` | Yes | It still runs against 1.1.0, under the variable's new name. Nothing runs it against 1.2.0. |
| `LargePageBudgetTest` | **No for one assertion, deliberately** | It no longer asserts that the oldest holder is refused at the shared limit while another holds bytes. Several holders together could hold 1 times the limit, and may now hold 3 to 4 times. The author's "the bound in sum is unchanged" is true only of the maximum, which a sole holder could already reach. The new test pins all three limits exactly, and docs/change-feed.md states the larger bound. The old assertion was the cause of the starvation, so the change is justified. |

## Storage

| Test | At least as strict? | Why |
|---|---|---|
| `NamedSnapshotTest.theOldestIsDroppedEverywhere...` | Yes, for the documented rule | 60,000 free bytes became 30,000. Two layers hold about 20,000 bytes, so by docs/snapshots.md ("more than half as much as the free space") nothing may be dropped at 60,000: the old number encoded the bug (a factor of 2 loops). At 30,000 the test still needs one drop (40,000 > 30,000) and forbids a second (20,000 < 30,000). All assertions remain. The new `valuesOnOneLoopDoNotCountForTheOthers` adds the lower bound. Gap: no test has values on *two* loops, so a monitor that ignored the other loops would pass both. |
| `MergePlannerTest.mergeThatCannotBeDividedWaitsForDiskSpace` → `mergeWithinLevelZeroWaitsForDiskSpace` | **Not the same case**, justified | The old input (8 undivided runs in levels 40-47, 1 GiB free) must now be planned, since `BoundedMerge` divides it. The new input is the only one that still waits. The property behind the old test (no step outgrows the free space) moved to `BoundedMergeTest.undividedRunsAreMergedInATenthOfTheirSize`, on real files. The bound is looser by design: 3/4 of the free space instead of 1/2. |
| `MergePlannerTest`, the division of the newest runs | Yes | It still requires that the division omits the oldest run (now also that it has exactly 2 files), and a next step of 8 to 10 GiB. "No second division" is now `outputLevel == 47`. |
| `MergePlannerTest`, others | Yes | Only signatures changed; one test is new. All pass `reserveBytes = 0`, so the reserve is untested here. |
| `SortedRunsTest.mergeInSmallSteps...` → `BoundedMergeTest.mergeOfDividedRunsKeepsTheNewestValues` | **Slightly weaker in one respect** | The same data and final level. The model was compared after **every** step, and now after every 16th and at the end. A step that exposes an old value which a later step hides again could pass. Fix: compare after every step in this test. The bound of a step is 3/4 of the free space, which starts at a fifth of the store (stricter than before) but grows as steps drop garbage (then looser). New: a bound on the total writes, and no skipped input. |
| `SortedRunsTest.spaceOfLargeValues...` | New | Its only check of reclaiming is a loop without its own deadline, so a failure is a timeout. |
| `FullDiskTest` | Yes | Only an addition. The new part checks progress (by timeout) and no fatal error, but reads no value back. |
| Copies of `bulk-delete-fills-disk`, `snapshot-delete-exhausts-memory` | Yes | Identical to the originals. |
| `catch-up-fills-follower-disk`, `large-values-never-reclaimed`, `move-fills-source-disk`, `overwrites-fill-disk-permanently` | Yes, with one nit | The only change: a table file that vanishes between `glob` and `stat` counts as 0 instead of ending the script with SETUP. Triggers, sizes, timeouts and verdicts are unchanged. Nit: where a verdict uses that sum, one sample can miss a merge's output (created after `glob`) and its inputs (deleted before `stat`); repeating the listing after `FileNotFoundError` would be exact. The sum also omits `*.trash`, as it did before. |
| `tight.py`, `transient.py` | New | `tight.py` does not fail on refusals that end within 40 s; it only prints them. |

## Loops, flow control and commits

Range: 1e73e0a1..c98f36ad. By reading the diffs; only the seeds of `OpenFleetBugsTest` were run. Not reviewed: the standby,
backup, snapshot and access tests, `StandbySimulation`, and the additions to `SimLogFiles` and `SimClusterClients`.

**No existing test of `sim/flow`, `sim/contention`, `sim/deadlock` or `sim/lock` changed.** No latency or failure limit was loosened in the files below.

### Changes to a fault test's seed, workload or timing
| Test | Change | As strict? |
|---|---|---|
| `OpenFleetBugsTest.serverThatLosesHalfOfItsTime...` (6dc97e67) | **Seed.** The trigger row was seed 1, and is now any of seeds 1 to 12. The control stays at seed 1. | **No, slightly.** It is an expected failure, and hides no regression. I ran it: seed 1 no longer shows the bug (0 leaderships), and 9 of 12 seeds do (the comment says about half). The control has 0 on all 12. To be symmetric, give the control 12 seeds too: it passes. |
| `OverloadProfile` | **Workload and seeds.** A new draw, `maxPrepares` of 8 to 199, is in the middle of the sequence. So every overload seed gets another `blockedShare`, `stallMs`, `slowLockWaitMs`, `retryDelayMs` and CPU cost. | The same distributions and assertions, with one more mechanism. Old overload seeds no longer replay. Drawing it last would not keep the CPU's draw; a separate generator would. |
| `fleet/Machine`, `FleetServer` | **Timing of all fleet tests.** Visits of prepares cost 0.3 µs, which is stricter. A long turn now drops messages by `DropPolicy.shouldShed`, at 1.5 µs instead of 18, which is easier. | Yes, as a model of the product's change. It differs in that it lacks `WorkTimer`'s 50 ms cap and counts all of `turnWorkMicros`, so it sheds sooner than a server. The 1.5 and 0.3 µs cite no measurement in the code. |
| `deadlock/sigterm-drain-cycle.py`, `operator/sigterm_aborts_open_transactions.py`, `outcomes/short-pause-reorders-commits.py`, `core/expiry-late-after-locked-keys.py` | **Workload.** Balancing is off (0aeabf69 for the first). Verdicts and limits are the same. | The same assertions, but **less coverage**: no SIGTERM or pause beside the balancer's transfers. I did not check that they still show their bugs on the old code. |
| `RaftCluster` (460d297a) | **Workload.** Its default cluster version is the newest, not 3. | Its users no longer run at version 3 unless they ask for it. |
| `LossOperator` | It skips paused servers. | It changes the schedules of recovery seeds, and is closer to the real command. No assertion changed. |

### Other changes
| Test | Verdict |
|---|---|
| `ClientOutcomeTest` | `executeWithAnEqualRequestDigestStillComparesTheOperations` is **deleted**, and `withDecisiveDigest` became `withRequestDigest`. That follows a return to 1.2.0's behaviour (5931ab18 lacks the test), but it is in 460d297a, whose message does not mention it. |
| `LostLogTailTest` | Stricter: the loss must now be detected in every row. |
| `BatchPriorityTest`, `RecordExpiryTest`, `AcceptLossTest`, `StaleTimeTest`, `OpenRespBugsTest`, `FleetFault`, `TimelineReport`, `CpuModel`, `SimLoop`, `SimDisk` | Additions; the old cases are the same. |
| `PeerConnectionTest`, `UrgentRequestTest`, `RetainedSplitTest`, `InterruptedGrowthTest` | Only a changed signature. |
| `failed-seeds.csv`, `expected-failures.txt` | Unchanged. |

### Gaps
- The new tests missed two regressions of `VoteQueries` in the time to resolve: collapse/failover-locks-hot-key and wide-commit-waits-behind-others.
- Only the fleet simulator sheds messages by `shouldShed`; `FaultSimulation` does not.
- Four classes cite `journal/decisions/bounded-backlog.md`, which c98f36ad lacks. KB219's script is not in checks/bugs there (there is no checks/bugs/limits).

## Access and the set-ups of scripts

Verdicts come from reading the diffs, unless a row gives a run. The Java tests were not run.

**No changed test has another verdict limit or seed.** Some fault tests have another set-up, timing or workload; the last column names each.

| Test | At least as strict? | Limits, timing, workload or seed |
|---|---|---|
| AuditFileTest | Yes. One exact expectation changed, from an unpaired surrogate (KB201 itself) to `?`; quotes and line breaks are still checked. Four tests are new. | None |
| KeyAccessTest | Stricter. `deadlockHidesOtherKeys` has a second foreign label and requires the victim's. The extracted helpers keep 8 x 5,000 keys and `COUNT 2`. Three tests are new. `SimRespCluster` still accepts all users, and its log defaults to `NONE`. | None |
| BatchPriorityTest | Stricter. Both old cases, the bounds and seed 1 remain, and a named snapshot is added. | None |
| operator/key_patterns_and_audit | Stricter. It also requires the refusal without `--allow-partial` and an empty cluster after it. The old comparison remains. Held in 1 run. | None |
| history/token-error-at-starting-server | Same verdict. **It still finds its bug:** 2 of 2 runs on a build of af101544, before the fix. It holds on c205bc7d and 1.2.0 (1 run each). | **The fault changed:** the restarted server's disk is erased. A token's read just after the port of a server with replicas opens is no longer tested here. |
| storage/failed-start-forgets-old-disk | Yes. The verdict and the 25 s of observation are the same. | **Set-up timeout** 90 s instead of 30. The observation starts slightly later. |
| harness `write_keys` | Yes; it is only set-up. | It waits up to 90 s for the port instead of raising at once. |
| operator/joint_membership_never_repaired | Stricter: one miss now fails the set-up, where seven were allowed. The kill, the pause point and the verdict's 45 s are the same. | **Timing:** the detection polls for 30 s instead of 3, so the join can come that much later, still before the rebuild delay of 60 s. |
| core/expiry-late-after-locked-keys, outcomes/command-outlives-java-record, outcomes/short-pause-reorders-commits | Same assertions. Leader moves were no part of their triggers. | **Setting:** no balancing |
| deadlock/sigterm-drain-cycle, operator/sigterm_aborts_open_transactions | Same assertions, with slightly less coverage: neither now runs a SIGTERM handover beside the default balancer. The first still calls `spread_leaders`. The second asserts no distribution of leaders, as before. | **Setting:** no balancing |
| Five backup scripts with `pause_when` or `kill_when` | Yes. The conditions, signals and verdicts are the same, and the signal now lands within 20 ms of running time. Each held in 1 run. None was run on a build with its bug. | **Timing:** the command runs in steps of 20 ms with pauses between them. The set-up timeout is 120 s instead of 60. |
| KeyFilterTest.storeForgetsDeletedKeys... | Same assertions and 120 s, but **an easier workload**. Ascending keys, such as time-ordered entries in one hash tag, are no longer covered. The journal's explanation is a product behavior (the rebuild can follow a fast writer without an end), which was not traced and now has no test. It costs only false positives. | **Workload:** descending keys. It is no fault test. |
| ProbeKvExtensionTest | Stricter: five stores, and it asserts the reuse of a port. | None |
| RestoreProcessTest.supersededRunWritesNothing... | Stricter: it also runs with a prefix. The old case now passes `--prefix ""` explicitly. | None |

The two new scripts replace nothing, and were not reviewed.

## The last fixes

Commits from 1eebf123 on, read from the diffs. The unit tests and simulations were not run.

| Commit | Test | Change | At least as strict? |
|---|---|---|---|
| fa5788e6 | `HeapBudgetTest.continuousBackup...` | Rewritten for the new API | Yes. It keeps the three old checks (two are admitted, a stopped third throws, an ended one frees its share), and adds the order and that one end admits only one job. The order comes from the test's list, so nothing tests the order of `BackupJobTable`. |
| fa5788e6 | `BoundedMergeTest.mergeOfDividedRunsKeepsTheNewestValues` | Compares with the model after every step, not every 16th | Stricter. The other tests keep 16. |
| 481f91b8 | `ObjectBackupTest.interruptedOrRepeatedStartKeepsTheLeaseOfItsJob` | One more assertion: every `ERR` is final | Nothing was removed, but the new assertion fixes a wrong rule: a deposed coordinator also gets `ERR` (late/paused-coordinator-ends-lease). |
| ab6f7b2b | `StandbySimulation` | `FAULTY` now draws `ALLOW_LOSS` half of the time, and may then lose commits | Each pair of state and mode that ran before has the same assertions, and "no loss was reported" applies to all. But it is **weaker in two ways**. Only half as many `FAULTY` seeds must now be lossless. And the new pair excuses any reported loss, even if no fault made the primary silent for 5 s. The draw also moves before `promoteStandby`, so a recorded seed of any state but the two lost ones has another schedule from there on. For lost primaries the removed `return` falls through to an equal call. |
| 5b7c73c6 | `StandbyPromotionTest.startFencedPromotion` | `getControl()` is extracted; four tests are added | Equal: same condition and timeout. |
| 92baac70 | `ExclusionUpgradeTest` | One test is added | Yes |
| 872ad4c2 | `BoundedMergeTest`, `SortedRunsTest` | One test each is added | Yes |
| 1eebf123 | `SnapshotLayersTest` | Two tests are added | Yes |
| c205bc7d, 3c973fdf | `StaleTimeTest` | One test is added, then parentheses | Equal: `\|\|` already binds more tightly than `?:`. |
| 6236445b | `checks/bugs/README.md` | A link | No test. `expected-failures.txt` is unchanged. |

### Later commits, up to 958dcd69

| Commit | Test | Change | At least as strict? |
|---|---|---|---|
| 2c5ca707, 5488b4b1, d6946d5a | `WideCommitTest`, `EarlyReleaseTest`, `StandbyPromotionTest` | Tests are added; no line is removed | Yes |
| 06642bc5 | `StandbySimulation` | Half of the seeds with a lost primary start a plain `promote` up to 600 ms before the loss | **Weaker on that half:** it no longer asserts that a plain `promote` without the primary fails, and ignores the interrupted command's result, so a false "no loss" from that command alone would pass. The final `--allow-loss` status has the same checks. The other half is unchanged, and the schedule is new coverage. |
| 615675d7 | `ObjectBackupTest` | The assertion of 481f91b8 is inverted: an `ERR` is not final | Right, and not weaker than before 481f91b8. No unit test covers the new header check. The leak has a script in `checks/bugs`, but the paused coordinator has none there. |
| b97e62a9 | Python and Node.js client tests | Tests are added, one as `todo` for an open bug | Yes |
| b8783c65 | `expected-failures.txt` | Six entries, all for scripts that this commit adds | No existing script is excused. |
| 77bd35b3 | `OpenFleetBugsTest` | The control case has 12 seeds instead of 1 | Stricter: none of the 12 may show the bug. |
