# Of the last test changes of 2.0.0, only the chart's check had become weaker

The reviewer is a model that wrote none of these changes. It read every hunk that changed or deleted a line of a test, script, simulator class or CI file from `5d6a8240` to `5149a79f`,
also in the files that were added in that range. The rule is that of [the earlier review](test-changes-2.0.0.md). A verdict comes from reading, unless its row names a run.

## Restored

| Check | What had happened | Now |
|---|---|---|
| `checks/chart.py` | Not listed, and without a reason. It recreated one pod instead of each in turn, and waited for liveness probes that had to pass at once. | As before. It passed its one run, in 23 s. |

## Tests of a removed feature

| Test | Change | Verdict |
|---|---|---|
| `ExclusionTest` | Deleted with the exclusion records | `OutageRecoveryTest` tests the refusal after a reboot, a clean stop, an empty disk and two old disks, with the same 10 s, and also checks the reason. It keeps the cases of replaced processes. The others tested records and witnesses. |
| `OutageRebootTest`, `recovery/reboot-during-zone-outage` | They require the wait, and resume with `trust-disk`. | Accepted. The servers, faults and limits of the resumption are the same. |
| A case of `ClusterReportTest` | Deleted with its status text | The script above checks the remaining remedy. |
| `OutageFault` | It replays no exclusion message. | The same faults, but other random draws. No seed of `failed-seeds.csv` is in its range. |
| `probekv check` | It no longer waits for the rebooted server, and kills it more often in a small cluster. | As strict: the result of that wait was only logged. |
| The 11 scripts about writes during a restore | Changed before this range | [Their review](test-changes-new-features.md) stands. Its three weaker promises are restored, with tests in `WriteModeTest` and `RestoreProcessTest`. |

## Tests that were wrong

| Test | Change | Verdict |
|---|---|---|
| `RaftSimulation` | After seed 96000038 failed, a disk fault also waits until a replaced process has recovered: [the entry](../bugs/replaced-process-and-second-disk.md). | Correct: that seed lost two disks. `DuplicateIdentityTest` scripts the sequence and requires the stop. In 150 seeds the reviewer counted 1,544 lost disks, and 1,515 before, when that seed ended early. |
| `FeedLoad` | It takes named snapshots only in a finalized cluster. | Correct: a server refuses them before. That affects only the rerun of failed seeds at version 2. Three finalized seeds still took 20 snapshots. |

## As strict

| Test | Change | Verdict |
|---|---|---|
| `RestartOrderLoad` | It compares a write's acknowledgement with a later write's start. | That matters only in the new fourth round. With that round removed, the two counts were equal for all 118,528 writes of 100 seeds. |
| `RestartSimulation`, `SimClockStore` | A fourth round; an awaited generation becomes durable. | The first three rounds are unchanged. Any other write is lost as before. |
| `withUnsynchronizedClocks` | The suspension check is off. | These tests never had that check, and inject timestamps through wall clocks. Only tests can select the setting. `StaleTimeTest`, `restarts` and `feed-order` run with the check. |
| `ServerStorageTest.zeroedRestorableEntry...` | It deletes `acknowledged-sequence`. | Necessary, since that file would hide a wrong `synced-sequence`. A run showed that it does not exist in the four cases of `zeroedLastFrame...`. |
| `ClientOutcomeTest.rebuiltExecute...` | It uses `withDecisiveDigest`. | The same assertions. A new case has the promise of 1.1.0. |
| `ProbeKvExtensionTest` | Four repetitions instead of five | The fourth store already reuses the first's ports. |
| `ClusterSettingsTest` | Other expected loop counts | It follows the default, and is still exact. |
| `recovery/stripe-credits-lost` | Before this range: its set-up pays for up to 60 s more, until the counter is striped. | Striping is still a precondition. The faults and the check follow it, and are unchanged. |
| `LockIndexTest` | Before this range: 376 bytes for a transaction, instead of none | It bounds a cost, not a result, and has under a byte of slack. Locks are objects by design. |
| `checks/actors` | More faults. `snapshots` has another workload, with a delay and a smaller cache. `restores` has power losses in place of `kill_all` and `pause_one` on the target. | These exploratory scenarios are outside CI, and no rule changed. The target of a restore is no longer paused. |
| `SnapshotLayersTest` | Its loop and checks became functions. | The same seeds, draws and assertions |
| `expected-failures.txt` | Two scripts must now hold. | Stricter |
| About 45 other files | Names, signatures, moved code, new cases, or options that are off by default | No assertion, limit or seed changed. |

## The review of the product

The model read the changes of `src/main` from `5931ab18`, except for moved code and the benchmark. These trials ran once each, on real processes.

| Trial | Result |
|---|---|
| 62 rounds of wall-clock steps, pauses, partitions and restarts of three servers. In 26, each start chose between 1.1.0 and this release. | No wrong read, and the cluster always resumed. |
| 71 scans beside 190,800 writes, 11 named snapshots, splits and kills | Each equalled a model. |
| `FEED.READ` of 500 commits of up to 2 MB on 13 shards, with prefixes and partitions, also with two servers of 1.1.0 | Every write, and no error |
| Restores with TTLs and prefixes; TLS between the servers and clients of both releases | Correct |
| A `clock` file cut to 16 bytes | **998 commits were ordered too early.** [Fixed](../bugs/stale-time-of-running-server.md), and run again. |
| An application with JUnit 5.13.4 and `probekv-junit` | **No test started,** because the artifact passed on the API of 5.14. That dependency is now `provided`, and 5.13.4, 5.14.5 and 6.1.3 ran the guide's example. CI does not repeat this. |

As a new user of the archive, the model followed the README, the runbook, both client packages through a kill and a pause, and the chart's rendering.
Four steps of the runbook lacked a precondition, which they now state. It did not run `mvn verify` or `mvn install`: the JUnit example was a module beside the sources.

By reading only: a copy of an operator's request that is delayed until a later command has undone it can act again. That holds for `drain` and its cancellation, `feed --retention`,
a backup job that joined a running one, and the first write mode of a restore that another run has ended.
