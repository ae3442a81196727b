# An independent check of the new features found a false success and an exhausted heap, but no wrong data

A model that wrote none of the code tested named snapshots, the pushed feed, the standby, backups in S3, `DIGEST` and `RESULT`, access by key, the audit log and the
slow log, on real processes. The findings are model-made. The runs had 6 CPUs of a saturated machine, so no delay counted as a failure.
The first runs used `3e055c5c`. The scripts are in [independent-check.patch](../experiments/independent-check.patch).

## Findings

| Finding | State |
|---|---|
| **A false success.** `restore s3://...` is killed, its job succeeds, and the keys are deleted. Within an hour the same command printed "Restored 2 keys" and exited with 0, on an empty cluster. `backup` did the same for a prefix whose header was deleted. | Fixed; see below. |
| Of two commands that waited for one successful job, one exited with 1. | The same fix |
| **`FEED.READ` ended a server.** Six readers of one legal commit, 8 MiB of the byte 1, exhausted a heap of 768 MiB: each built 48 MiB of JSON. | Fixed in `978f29e4`. Of 6 and of 100 readers, 3 and 2 now get the commit, and the others `OVERLOADED`. |
| `standby start` with another cluster's address replaced a running standby's good addresses, and was still waiting after 60 s. | Fixed in `978f29e4` |
| After the feed was turned off and on, a cached reader answered "the change feed is off". It skipped nothing. | Reported; the fix was not checked. |
| A limited user sees the labels of transactions that lock its keys, and the key name in another user's decline under one of its keys. | Documented |
| In a mixed cluster, `TXN.BEGIN` at a 1.1.0 server gets `IDEMPOTENCY_MISMATCH` for the record of a `TXN.EXEC` with the same `DIGEST`. | Documented |
| A promotion during a restore of the primary is lossless, and so leaves both clusters with the partial data and its marker. The promoted one accepts writes, and so does the primary after `unfence`. | Open. The restore cannot resume on either. |
| The audit log counted about 2,700 denials for 1,800 denied pipelined commands, probably one more for each denied group. | Open |
| Before `upgrade finalize`, the new commands fail with "the value needs cluster version 3, but its reader is at version 2", which names the remedy but not the feature. | Open |

[The review of the changed tests](test-changes-new-features.md) has three weaker promises of `restore`.

### The false success

The placement group kept a job's result for an hour, so that a repeated command would get the success that an interrupted one had missed. A command that
saw the result deleted it. But a result describes the moment of the job's end. The options were to check the result again, which is a new job, or to join only running
jobs. The second removes `ForgetBackupJob` and the job's end time. Its cost: a repeat after the job's end now fails with "already has a backup" or "not empty", and `backup-jobs` shows the success.
`BackupJobTest` failed for backups and restores without the fix.

## Promises and checks

Each payment of the Python workload is a `TXN.EXEC` with `DIGEST` and `RESULT`, resent until it has an outcome. It debits a customer, credits a striped counter, and writes a ledger entry that names the
committed copy. It also sets, deletes or adds to another key, some with TTLs from 1.5 s. Two oracles judge each state. The ledger entries must explain every balance and record, which needs no feed. And the state must equal the feed's
replay up to its timestamp. Short TTLs are exempt from the second, and their error is only printed.

| Promise | Check |
|---|---|
| A snapshot is exactly the state at its timestamp, has every earlier acknowledged commit, and never changes | Both oracles; repeated scans, with each page at a random server; `GET` against the scan; the Java client's commit timestamps |
| The feed is complete, ordered and resumable, and its partitions are disjoint | Readers that change servers and discard replies; two filtered partitions against the whole; the final state |
| A gap in the feed is an error | The feed off and on; a retention of 1 s; `--end-leases` |
| A standby shows whole transactions up to one timestamp, and never goes back | About 700 sums of all balances in each run, and scans against both oracles |
| A promotion has exactly the commits up to its timestamp, and all if the primary is reachable | The replay; the acknowledged payments |
| The fence lasts, and a retried payment applies once | Writes after a restart of all servers, a split and restore commands; every payment is sent again after the promoted cluster's restart |
| A restore equals the source at its time, and refuses writers | Both oracles; a writer during kills and a split; `--cancel`, `--stop` and two runs at once |
| Damage gives an error, and writes nothing | Missing, swapped, empty and altered objects; a wrong key; a time outside the range; a replaced snapshot |
| Every copy of a request gets the committed copy's result | The ledger entry; racing copies in Java |
| A limited user reaches no other key | 38 denied commands; scans and their cursors; the feed, beside an admin's reader at the same cursor; grouped writes; deadlocks and reports |
| The audit log has the events and no secret | Counts by event; a password as the user's name; binary keys |

## Runs

| Script | Cluster and faults | Result |
|---|---|---|
| `snapshot_standby.py lossy` | 4 servers and a standby of 3. On both: kill, kill of all, pause, cut, wipe and splits; a drain. Then the primary is killed. | 79,486 commits, 23 scans of snapshots and 10 of the standby: no violation. The promotion took 6.8 s and lost 32 payments. |
| `snapshot_standby.py lossless` | The same, with a pause of a standby server at the promotion | 87,730 commits, 26 and 11 scans: no violation. It took 1.7 s and lost none. |
| `backups.py` | 3 servers: kill, split, kill of all, cut with a paused object store. Restores with a kill, a split and a kill of all. | 39,481 commits, 9 restores and 10 refusals: no violation |
| `heavy.py payments`, twice | The Java benchmark at 6,000 a second with a cache of 24 MiB, five faults and a standby | 1.3 million keys: 8 snapshots and both standbys equal the feed. In the first run, a restarted server took 53 s to be ready on the starved CPUs, a third of the payments were refused, and three of the snapshots followed the load. |
| `java_and_loss.py` | TLS with two authorities; pause, cut and kill; then `accept-loss` on the primary | 11,032 requests and 20 snapshots: no violation. The standby became `BROKEN`. |
| `upgrade.py` | From 1.1.0, mixed, before and after `upgrade finalize` | 31,727 commits: no violation. The new commands were refused or correct. |
| `transitions.py` | Adds to expired counters, 8 MiB and 60,000-key commits, a restore of the primary, and commands in each state | The standby always equalled the primary. The wrong address ended the first run. |
| `restore_edges.py`, `backup_races.py` | A deleted striped counter; parts of 8 MiB; races with jobs | No violation; the false failure above |
| `feed_edges.py` | 400 readers; a restart across a scheduled snapshot; a small disk | The exhausted heap. Snapshots were dropped with their cause. |
| `access.py` | One server with TLS; about 50 malformed commands | No other key was shown. Its first version also counted labels, which no page promised to hide. |
| `missed_result.py` | Above | The false success |

After the fixes, on the code of `8837d0d2`, these ran again without a violation: `snapshot_standby.py lossy` (95,081 commits; the promotion took 6.5 s and lost 60 payments), `backups.py`,
`backup_races.py`, `transitions.py`, `access.py`, `missed_result.py` and `feed_read_heap.py`.

## Not covered

- Any rate, delay or cost; more than 4 servers; data above 1.4 million keys; power loss, old disks and wrong clocks.
- A cut of the link between the two clusters while both run, and `accept-loss` on the standby.
- An outage of the object store above a few seconds, a restart of it, AWS itself, and damaged local files.
- The exact time of an expiry in a snapshot. Keys outlived their TTL by up to 104 ms, and by 5.5 s after a restart of all servers, which [the guarantees](../../docs/guarantees.md#clocks-and-expiry) allow.
- Changes of a user's patterns, log rotation, a limited user's backup, the slow log on several servers, and batch priority.
