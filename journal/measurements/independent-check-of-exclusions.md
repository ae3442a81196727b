# An independent check of exclusion records, the commit path, storage and the upgrade found no lost commit or wrong answer

A model that wrote none of the changes since `884df1a4` ran these checks on real processes. Its findings are model-made.
Up to four clusters shared six CPUs of a busy machine, and only the benchmark's own clusters had the optimizing compiler. So no run tests a latency.

## Promises

| Promise | Checked by |
|---|---|
| With one old, empty or rebooted disk in a group, no commit is lost and no read is stale, also during an exclusion | Outage check |
| A revoked record is never used; a replaced process takes part in no quorum | Outage check: `revocation`, `duplicate` |
| On six servers or more, a reboot during an outage stops no shard, and the absent zone can take the holder's place | Outage check: `return` |
| Transactions are strictly serializable, floors hold, a payment applies once, and each error has its cause | Replay check, benchmark audit |
| A deadlock's victim was in a cycle, and a cycle among reachable servers ends within 2 s | Benchmark audit, replay check |
| `kill -9` and a full disk lose nothing; the key filter never rules out a stored key | Crash check |
| An upgrade from 1.1.0 is rolling and reversible until finalized, and its Java client keeps working | Model check, upgrade under the benchmark |

## Findings

| Finding | Evidence | State |
|---|---|---|
| `probekv split` failed with `ERR the client is closed` once a request had been unanswered for 12 s. `AdminClient` took its own close of that connection for the final reply. The code is older than `884df1a4`. | Twice in the outage check | Fixed by `23abb3d4`. `AdminClientTest` failed without it. |
| A server with an empty disk waits 10 s for a paused seed before it asks the next. | "Cannot join through seed ...: no reply for 10000 ms". With the third voter paused, the shards stayed down meanwhile. | Open. It costs only time. `SeedPoller` could ask all seeds at once. |
| During an upgrade under load, a new server was ready 12 to 25 s after the previous restart, and one of 1.1.0 after 3 to 12 s. | The three runs of the last section | Not investigated. The CPUs were saturated, and the warm-ups that were examined ran into their 6 s limit. |

## Exclusions

In [outage_check.py](../experiments/model-check/outage_check.py), 16 writers repeat conditional, idempotent increments until each has an outcome. A reader on every process, duplicates included,
requires each value to lie between the acknowledged and the started increments. Each round takes a zone down by a kill, stop, pause or cut, and runs one scenario:

| Scenario | Steps |
|---|---|
| `recovery` | The author gets an old, empty or rebooted disk, and then the holder, if the author is ready. |
| `revocation` | The author commits with the returned zone, which fails again. It then meets the holder on an image that has the record, in half of the rounds with old witnesses too. |
| `duplicate` | A second process replaces the author. The first then reaches the zone that has missed that. |
| `administration` | Splits and drains run while the author's disk is replaced. |
| `random_steps` | Ten random failures, returns, images, replacements, splits and drains |
| `return` | After a recovery, the holder's zone fails and the absent one starts. Every account must commit within 30 s. |

| Commit | Servers, shards | Rounds | Disk replacements, duplicates | Commits | Reads | Violations |
|---|---|---|---|---|---|---|
| `77cfd130` | 3, 6, two loops | 17 | 18, 3 | 31,243 | 10,044 | 0 |
| `77cfd130` | 6, 6 | 19 | 25, 4 | 48,698 | 25,589 | 0 |
| `77cfd130` | 9, 9 | 13 | 13, 2 | 33,207 | 23,960 | 0 |
| `70ec99c7` | 6, 160, mostly idle | 9 | 10, 2 | 23,087 | 11,145 | 0 |
| `fd9fde1f` | 6, 6, two loops | 8 | 9, 2 | 19,271 | 8,891 | 0 |
| `fd9fde1f` | `return` on 3, 6 and 9 | 15 | 10, 0 | 40,873 | 18,947 | 0 |

In `return`, all accounts committed 3.3 to 7.1 s after the author's process started, and 3.1 to 7.6 s after the absent zone's. The other scenarios only record whether shards serve within 5 to 14 s,
which they often did not. Not every such wait was traced to a documented cause. Every round recovered once all servers ran.

**Control.** `revocation` with `trust-disk` on the old disk gave 708 violations, so the check sees such a loss.
A first run on six servers reported two exits with code 129, after 6,460 commits without a wrong reply. The shell had sent SIGHUP to the paused processes; later runs had their own session.

## Commit path

Each benchmark ran for 36 s on three servers, with two kills, a pause and a cut, and mostly above its capacity. All 13 audits passed, with 4.2 million payments.

| Commit | Workloads | Committed a second, mean |
|---|---|---|
| `77cfd130` | Closed loops: `payments` with cycles, `payments` and `payments-one-shot` over RESP, `payments-production`, `hot-counter`, `payments-locking` with cycles, `ordered-locking` | 170 to 9,982 |
| `70ec99c7` | Open loops: `payments` with cycles, `payments` over RESP, `payments-production`, `payments-locking` with cycles | 1,391 to 17,463 |
| `fd9fde1f` | `payments`; `payments-one-shot` over RESP | 29,932, with a peak of 41,868; 19,024 |

In the three runs whose cycles were examined, 2,097 were broken within 2 s. Another 75 ended through a lost lock, after up to 3.1 s; the pause and the cut lasted 3 s.

| Replay check, three servers with two loops | Commit | Operations | Violations |
|---|---|---|---|
| `mixed`, 12 faults | `77cfd130` | 42,717 | 0 |
| `counters`, `--churn`, cache 2 MiB, 8 faults | `70ec99c7` | 31,978 | 0 |
| `early_release`, `--reordering`, 6 faults | `fd9fde1f` | 10,023 | 0 |

## Storage

[crash_check.py](../experiments/model-check/crash_check.py) uses a standalone server, which no peer can repair, with a cache of 8 MiB. Each commit inserts 400 keys and deletes 400, and is followed by a read of one batch.
Four runs, three at `77cfd130` and one at `fd9fde1f`, compared 12.5 million keys without a violation. They had 69 kills, 13 of them with a lost sync counter:

| Moment of the kill | Kills |
|---|---|
| A new `*.trash` file | 16 |
| A new segment; a removed one | 9; 6 |
| A new staged run; a new table file | 6; 6 |
| During a start | 10 |
| 0 to 60 MiB free, or just after that | 9 |
| Other | 7 |

## Upgrade

Each run upgraded three servers from `d019e2ef`, rolled them back, upgraded them again and finalized, with kills and clean stops.

| Load | Commit | Result |
|---|---|---|
| The model check with the client of 1.1.0, then a kill of all, a reboot, a split, an empty and an old disk | `77cfd130` | 0 violations in 971,528 writes |
| [The benchmark](../experiments/model-check/upgrade_bench.py) of 1.1.0, 3,000 a second, 30 wallets, cycles | `fd9fde1f` | The audit passed, and no payment failed. The load ended around the finalization, so the script reported a failed set-up. |
| The same with the new client | `fd9fde1f` | The same |
| The first again, longer, at 2,000 a second, beside three other clusters | `fd9fde1f` | The audit passed, through the finalization and a kill. 1,333 of 434,258 payments failed with `OVERLOADED`. |

## Not covered

- Power loss: SIGKILL keeps the page cache, so a missing `fdatasync` would go unnoticed.
- Exclusions with the Java client, at more than about 200 commits a second, with delayed messages, on four or five servers, or with `remove` and new servers.
- The documented weaker cases: two old disks in a group, and a holder that has missed the record's end.
- Rates above 42,000 a second, and the benchmark on more than three servers.
- Stores above 1 GiB, merges in several steps, blob files, and a congested disk. No metric shows a rebuild of the key filter, so rebuilds are only inferred from 9 million inserted and deleted keys.
- An upgrade during an outage, or of more than three servers. Commits after `fd9fde1f`.
