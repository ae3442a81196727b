# The independent check of 2.0.0 found one wrong answer, which is fixed

The testers are models, and the findings are model-labelled. This one wrote none of the product. It listed the promises of the brief and the manual, recorded what clients
sent and got while server processes failed under load, and checked that record. It repeated every scenario on `b38d9680`, after the last fix. **That run had no lost commit and no wrong answer.**

[checks/actors](../../checks/actors/README.md) has the scenarios and their rules. Up to three of them shared six CPUs of a busy machine, so no run tests a latency.

## Promises

| Promise | Scenarios | Result |
|---|---|---|
| An acknowledged commit survives any minority's crash, pause or partition, and applies once and wholly | `rate`, every other with actors, the audits | Held |
| It survives a power loss of all servers, also during a flush, a merge, a start or a move | `power-loss`, `standalone-power-loss`, `moves` | Held |
| A rebooted, old or empty disk loses nothing during another zone's outage. Its shards wait, and resume without an operator. | `outages` | Held |
| A replaced process is in no quorum | `replaced-processes` | Held |
| `trust-disk` accepts a disk that has every synced write, and refuses a log tail that was destroyed after a kill | `trust-disk` | Held |
| Locking transactions are strictly serializable, floors hold, and each error has its documented cause | Replay check; `NOT_COMMITTED` and `LOCKING_READ` | Held |
| A cycle among reachable servers ends within 2 s, and only a cycle has a victim | Audit of `cycles`, replay check | Held |
| A read or scan is one snapshot with every acknowledged commit. A full scan survives faults after its first page. | All with actors; `long-scans`, `in-doubt-scans` | Held |
| A named snapshot has exactly the commits up to its timestamp, whichever others are created or deleted | All with actors; `snapshots`, `moves` | Held |
| The feed has each commit once, whole and in order, also after restarts with wrong clocks | All with actors; `feed-order`, `clock-file` | Held after a fix |
| A key does not expire early, and does not return, also in a resumed restore | All with actors; `restore-expiry`, `s3-restore-expiry` | Held |
| A restore has exactly the commits up to its time, through kills and power losses | `restores` | Held |
| A standby shows only states of its primary. A promotion has the commits up to its timestamp, and all if the primary is reachable. The fence lasts, and a retry applies once. | `standby-failover`, `standby-disaster` | Held |
| No credit of release 1.0.0 counts twice after `accept-loss` | `unmigrated-counter` | Held: reads get the documented `ERR` |
| A user reaches exactly the keys of its patterns, and loses them when they change | `access` | Held |

## The final run

Each row is `python3 -m checks.actors bin/probekv PORT SCENARIO SECONDS 21`, and had no violation. Scans include those of named snapshots, standbys and restores. These runs also had 92,000 point reads.

| Scenario, seconds | Servers | Commits | Scans | Faults and notes |
|---|---|---|---|---|
| `rate`, 150 | 3 | 7,126,984 | 404 | 11: kills of one and all, stops, pauses, partitions, a split. It ran alone, at up to 78,724 commits a second. |
| `power-loss`, 150 | 3 | 293,824 | 346 | 3 power losses of all, two with a staged run; a kill of all; an empty disk. A store had 441 MiB, and the three logged 228 ingested runs and 145 compactions. |
| `standalone-power-loss`, 100 | 1 | 333,167 | 198 | 6 power losses, three with a staged run and one during a start; a kill; 2 splits. The store had 661 MiB. |
| `outages`, 130 | 6 | 176,676 | 294 | A rebooted, an old and an empty disk, each during a zone's outage |
| `replaced-processes`, 100 | 6 | 42,816 | 261 | 3 replacements, each followed by old or empty disks in another zone |
| `trust-disk`, 80 | 3 | 32,909 | 218 | One accepted after a power loss, and one refused for a zeroed frame |
| `snapshots`, 120 | 4 | 246,072 | 178 | 7, with 47 snapshots created and 42 deleted |
| `long-scans`, 120 | 3 | 259,462 | 565 | 5, with 24 scanning threads, 66 snapshots created and 61 deleted |
| `moves`, 120 | 6 | 140,117 | 419 | 12 during 6 drains and splits; three were power losses of all |
| `standby-failover`, 90 | 3 and 3 | 255,494 | 367 | 11, a kill during the promotion, and then a power loss of both clusters |
| `standby-disaster`, 80 | 3 and 3 | 200,763 | 311 | 9, the primary's loss, a kill during the promotion, and then a power loss |
| `restores` | 3 and 3 | 187,275 | 126 | 11; 3 kills of the backup; 11 interruptions of two restores, and a power loss after each |

| Scenario over RESP | Operations | Faults |
|---|---|---|
| `restore-expiry` | 1,994,400 key reads, with 1,915 expiries | 6 interruptions, each with a fault of the target |
| `s3-restore-expiry` | 770,400 key reads, with 814 expiries | 4 of those |
| `in-doubt-scans`, 45 | 35 scans, 31 of them with commits that had been in doubt | 4 rounds of lost votes |
| `feed-order`, 100 | 5,073 commits | A suspension, 2 isolated survivors, a restart with wrong clocks, and steps of the wall clocks |
| `clock-file` | 1,775 commits | An isolated survivor and a zeroed file |
| `unmigrated-counter` | 7,901 credits | Two lost disks and `accept-loss` |
| `access`, 40 | 8,702 commits, 3,327 forbidden requests, 171 scans | 6, and a change of patterns |

| Existing check | Operations | Faults | Result |
|---|---|---|---|
| Replay check, 4 servers, `--churn`, 100 s | 43,724 | 9 | No violation |
| Audit of `cycles` | 198,787 payments, 4,076 cycles, 1,034 near-cycles | A kill, a pause and a partition | Passed. 4,013 cycles got a victim within 218 ms. The other 63 ended through a lost lock, after up to 3.0 s; the pause and the partition lasted 3 s. |
| Audit of `payments-production` | 297,274 payments | The same | Passed, with the feed |
| Audit of `payments-one-shot` over RESP, 25,000 offered a second, twice | 988,006 and 1,499,189 payments | The same | Both passed. 241,474 calls failed beside other scenarios. Alone, 148,651 got `OVERLOADED`, from the pause's end until 11 s after the partition's. |

Another 46 runs on earlier commits of the same day held too.

## Findings

| Finding | Evidence | State |
|---|---|---|
| **A damaged `clock` file reordered the feed.** It read as generation 0, so its server took the stale time of one that had missed a cold start. | 1,050 of 1,961 commits followed a later one, at `aeba8ef5`. | Fixed by `d328ff47`; see [the bug](../bugs/stale-time-of-running-server.md). `checks/bugs/outcomes/damaged-clock-file-reorders-commits.py` reproduces it. |
| That fix missed a file that is truncated to the 16 bytes of release 1.1.0. | 1,027 of 1,807 commits | Fixed by `07db4f3c`. `clock-file` with the seed 0 reproduces it. |

Three full scans of the earlier runs failed after their first page, besides one in a control. Two had waited for their retry timeout of 30 s during a power loss. One, at about 50,000 commits a second, got `has not retained the scan's snapshot`.
The limit of 4 MiB of changes would explain that, but it was not confirmed.

## Controls

A scenario that holds says little unless it can fail. So those of the late fixes also ran on a commit without the fix.

| Scenario | Without the fix |
|---|---|
| `restore-expiry` | 481 expired keys returned. |
| `trust-disk` | Acknowledged commits were lost. |
| `replaced-processes` | After empty disks, shards stopped for two lost disks. After old disks, nothing showed. |
| `feed-order` | 631 commits followed a later one. |
| `unmigrated-counter` | 6,601 credits read as 12,401, and a debit beyond the true balance succeeded. |
| `in-doubt-scans` | **Nothing showed,** in four versions of the scenario. The outcome probably has to arrive in the 200 ms between the deletion and the next checkpoint. Only `SnapshotLayersTest` fails without that fix. |
| `standalone-power-loss`, with the syncs of log segments ignored | The server found its state damaged, and stayed down. |

## Not covered

- A real power loss. The model intercepts `fsync` and `fdatasync`, assumes that the disk honours them, and takes the `clock` file as always synced. The [undetectable faults](../../README.md#known-issues) were not run.
- More than six servers, several machines, links with over 40 ms, stores above 700 MiB, and runs above five minutes. Each rare fault ran only a few times.
- Latency, goodput and the limits of overload. The 2 s of deadlock detection were checked only on loopback.
- Upgrades and mixed releases, apart from `unmigrated-counter`; CI has those. Full disks, and other cases of `accept-loss`.
- A cut of the link between a standby and its primary, named snapshots on a standby, and faults of the object store.
- The Python and Node.js clients, the audit log, and a Java client or backup of a user with patterns.
- Late expiry, except for the replay check's 144 keys.

## A change to the in-doubt scenario

Its set-up failed once at `164c0f95`: the second `snapshot create` started after its scheduled time, and was correctly refused. `456058f5` schedules the snapshots 5 or 10 s ahead instead of 3.
Another model reviewed that, and found the checks unchanged. But the rounds are longer, and the final run had only one round with two snapshots, in which no scan met an in-doubt commit. Its other rounds had 31 such scans.
So only earlier runs covered that case.
