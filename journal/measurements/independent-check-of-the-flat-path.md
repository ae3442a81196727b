# An independent check of the flat path found one stall, and no lost commit or wrong answer

A model that wrote none of the changes since `34bb33cc` ran these checks on real processes. Its findings are model-labelled.
The machine's load average was 50 to 150 on 32 CPUs, and the JVMs had no optimizing compiler, so no run tests a latency or a high rate.

## Promises

| Promise | Checked by |
|---|---|
| An acknowledged commit survives, on every replica, and applies once and wholly | Model check, replay check, benchmark audit |
| Locking transactions are strictly serializable; each error has its documented cause | Replay check |
| A read is current; a snapshot is repeatable; a scan is complete and ordered | Model check, replay check, queue scans |
| A key lives for its TTL, expires, and does not reappear | Model check, replay check, idle shards |
| Old, empty, damaged and full disks lose nothing; splits and moves keep every key | Model check |
| The feed and a backup have every commit; a lease outlasts an interruption | Replay check, the model check's restore |
| An upgrade from 1.1.0 is rolling and reversible until finalized; its client keeps working | Model check, comparison of releases |
| An idle shard fails over, and its deposed leader serves no stale value | Idle shards |
| A deadlock's victim was in a cycle | Benchmark audit, replay check |

## Findings

| Finding | Evidence | State |
|---|---|---|
| A scan of a prefix without a hash tag opened an iterator for each expiry partition in each slot | With 88,000 keys and many TTLs, one scan was still open after 218 s. With 60,000 keys, six TTLs and no table file, 100 matching keys took 5.1 and 5.4 s, against 1.4 and 1.3 s at `34bb33cc`. | Fixed by `0f34770e`, with `PinnedSnapshotTest`. Run 7 then verified every key, with two such scans, in 13 s. |
| `probekv check --tls-dir` did not pass its credentials to its backup | "the continuous backup did not catch up". That code was older than `34bb33cc`. | Fixed by `caa40e18`. The command passes at `bc568736`. It has no regression test. |

From the code, the first fix still seeks in every partition for each slot with over 64 KiB of other keys. A store above about 4 GiB with many TTL lengths
therefore keeps that cost. This was not measured.

## Model check

[model_check.py](../experiments/model-check/model_check.py) injects the faults. In [ModelLoad.java](../experiments/model-check/ModelLoad.java), each of six or eight workers
writes its own keys, repeats each request until it has an outcome, and compares every read with its model. Half use RESP, and half the Java client.
Keys have up to 4 KiB, values 0 bytes to 1 MiB, and TTLs 1 ms to 115 days; they are overwritten, added to, deleted, extended and persisted. Every commit also moves money to a hot account.
Servers have 512 MiB of heap and a write buffer of 20 MiB, and had up to 17 sorted runs. At the end, each zone in turn leads every shard while all keys are read.

| Run | Commit | Set-up | Faults | Commits | Writes | Keys compared | Violations |
|---|---|---|---|---|---|---|---|
| 1 | `8a6850aa` | 3 servers, cache 16 MiB | 8: truncated log, kills, split, empty and old disk, pause, reboot | 7,059 | Not printed | Not printed | 0. Stopped at the first finding, before the final reads. |
| 2 | `8a6850aa` | Upgrade, rollback, upgrade, finalization | 9 restarts, then kills of all and of one | 6,425 | Not printed | Not printed | 0. Stopped likewise. |
| 3 | `8a6850aa` | Large values, 712 MB; the backup was killed, resumed after 3 minutes and restored | 8: kills and pauses of one and all, truncated log, reboot, old and empty disk | 2,170 | 258,633 | 367,191 | 0 |
| 4 | `8a6850aa` | Standalone, cache 2 MiB | 10: full disk, kills (three with a staged run), stop, pause, split | 4,160 | 481,761 | 611,120 | 0 |
| 5 | `74b36863` | As 2, with the client of 1.1.0, cache 128 MiB and a restore | 9 restarts, then empty disk, split, kill of all | 8,788 | 1,015,816 | 1,160,576 | 0 |
| 6 | `74b36863` | 4 servers, small values, a restore | 7: drain, full disk, truncated and corrupt table file, split, kill; also a pause of all processes for about 160 s | 6,861 | 811,779 | 1,301,287 | 0 |
| 7 | `19bcced2` | Standalone, prefix scans | 7: splits, kills (two with a staged run) | 5,733 | 664,360 | 1,122,684 | 0 |
| 8 | `bc568736` | 3 servers, cache 48 MiB, prefix scans, a restore | 6: old and empty disk, kill of all, kill with a staged run, pause, split | 4,835 | 561,485 | 1,150,490 | 0 |

No server exited by itself. As a control, another client changed 402 keys during a short run. The check reported 792 violations of five rules.

## Other checks

| Check | Commit | Result |
|---|---|---|
| Replay check, 3 servers, `--churn`, cache 1 MiB, 120 s | `8a6850aa` | 0 violations in 17,229 operations |
| [Replay check with learned timeouts](../experiments/model-check/learned_timeouts.py): 7 pauses and partitions, 32 s apart | `74b36863` | 0 violations in 80,656 operations, with 13 suspicions |
| [200 idle shards](../experiments/model-check/idle_shards.py), 10 kinds of fault | `8a6850aa` | No stale read or late expiry. After a fault of one server, a commit on all shards took at most 1.6 s. After restarts of two and three it took 19 and 28 s, with two other clusters on the same four CPUs and no control. |
| [Comparison with 1.1.0](../experiments/model-check/compare_releases.py): colliding hashes, empty and binary keys, extreme integers | `8a6850aa` | 652 steps had equal values, error codes and final states. Nine messages of `CONDITION_FAILED` differed, and one stored decline with them. The four examined name another failing operation, or an add as it was sent. The script now ignores records' contents, and was not rerun. |
| [Queue scans](../experiments/model-check/queue_scans.py) over 298,795 deletions | `19bcced2` | 1,261 scans were right |
| `probekv bench` with a kill, a pause and a partition: `thrash`, `upgrade-storm`, `cycles`, `hot-key`, `hot-counter`, `ordered-locking` | `19bcced2` | Six audits passed, with 292,196 payments. One of 886 cycles took 2.03 s, and 155 others ended through a lost lock. |
| `probekv check`, 7 servers, TLS, 3 kills | `74b36863` | No verdict, because of the second finding |
| `probekv check`, 3 servers, TLS, 2 kills and a pause in 20 s | `bc568736` | Passed, with 4,726 committed attempts |
| Replay check, 3 servers with 2 loops, 4 faults in 45 s | `bc568736` | 0 violations in 9,873 operations |

Two guesses were wrong. The rule that selects among a key's copies in the expiry partitions held for every order of TTLs that was drawn. So did the
empty ranges of scans beside ingested runs.

## Not covered

- Power loss. SIGKILL keeps the page cache, so nothing here would notice a missing `fdatasync`.
- TLS beyond that one run, and the shared connections of clusters with seven or more servers.
- The 2 s of deadlock detection, goodput under contention, and the time until a server is ready.
- More than 3,000 transactions a second, stores above 1 GiB, merges in several steps, and a key filter at its size limit.
- The upgrade and the idle shards were not repeated at `bc568736`, and no later commit was checked.
- Damaged blob files, two lost disks, `accept-loss`, and `python3 -m checks`.
- The model check's rule for late expiry allows over 30 s. Only the replay check tests the documented bounds.
- With caches of 2 to 32 MiB, many snapshot reads got `UNAVAILABLE`, which is allowed. Their share was not compared with `34bb33cc`.
