# An independent check of upgrades, small clusters and restarts found no lost commit or wrong answer

A model that did not write the code wrote this test, with its own RESP client, cluster control and checker. It ran real server processes with one loop each,
on the builds from `9ac7273f` to `12031af5`. They had four CPUs or the idle time of a busy machine, so no latency was checked. The test's code is not in the repository.

## Promises and checks

| Promise | Check |
|---|---|
| An acknowledged commit survives, and applies wholly and once | Each payment is a `TXN.EXEC` over three counters, resent until it has an outcome; 5% are followed by the repeat of an earlier one. The final scan must equal the clients' ledger. |
| Every error but `OUTCOME_UNKNOWN` means "not committed" | No put with another error is in the final scan. |
| A first read sees every acknowledged commit | Balances sum to 0, and each writer's count is between its acknowledged and its sent payments. |
| A later read sees the commits from before the clock difference | It sees each put that was acknowledged 0.5 s before its transaction began. |
| A striped counter is one plain key | Each read is between the acknowledged and the sent credits, and the final value is exact. |
| A key lives for its TTL, and never returns | Reads of keys with TTLs from 2 s to 2 h, and `PTTL` at the end |
| The feed has each commit once, in order | Its keys and replayed counters equal the store's. A payment or put has a later timestamp than all that were acknowledged 0.5 s before it began. |
| A backup has every acknowledged commit | A restore into three new servers passes the check of the final scan. |
| The data of each release opens whole, and 1.1.0 upgrades and rolls back while it serves | The checks above, across the procedures of the manual |
| A replicated cluster keeps three voters, and a smaller one never grows | Refusals of `remove`, `drain` and joins, and the replicas in `status` |
| No failure that 1.1.0 survives stops more shards | Both builds start from the same disk images and sync counters, and get puts to 48 keys. |

## Runs

| Scenario | Runs | Faults |
|---|---|---|
| 1.1.0 on three servers: upgrade, rollback, upgrade, `upgrade finalize`; with a feed consumer and a continuous backup that change their release too | 2, the last on `12031af5` | Kills, also during starts and the finalization; reboots, empty disks, restarts and power losses of the mixed cluster |
| Directories that an earlier release wrote under load: `eea03ff` with 3 servers, `c272b4d` with 2 and 3, 1.0.0 with 1 and 3, 1.1.0 with 1 and 2 | 8 | A kill of all servers, a kill during the first start, a missing or wrong `--standalone`, a join, empty disks, a power loss with slow clocks |
| 1.1.0 is upgraded while it grows from one server, with one voter or with two and three | 2 | A power loss, `trust-disk` for sole voters, and a rollback that finishes the growth |
| `--standalone` | 2 | Power losses with clocks from a day behind to hours ahead, a lost `clock` or identity file, a damaged `membership`, an old image |
| Restarts of all of 3, 4 or 6 servers, after two have outlived the others; one run mixes 1.1.0 and this release | 5, with 16 restarts | Clocks up to 25 h behind or 4 h ahead, an old or empty disk, lost `clock` files, late servers, splits |
| `remove` of all five servers at once, and `transfer-leader` with valid and invalid arguments | 1 | A dead server, a kill, and then old images of a member and of a removed server. Exactly three servers remained. |

These 20 runs had 113,319 payments, 146,274 puts, 1,063,680 credits to one counter, 12,027 first reads, 26,760 later reads, 21,983 reads of keys with a TTL and 1,174,824 commits in the feed.
Their faults were 279 kills, 20 SIGTERMs, 86 lost sync counters, 18 empty disks and 11 old disks. **No check of a result failed.**

**Comparison with 1.1.0.** Four or six servers were killed around a split, a drain or a rebuild, and restarted without one or two servers, or without a zone.
In 16 of 22 cases this release served all keys, among them all 12 without a zone. In the other 6, neither build served any.

### `payments` on six servers

`probekv bench` offered 2,000 payments a second on 200,000 customers, beside other clusters on the same four CPUs. Over 98% of the failures were `OVERLOADED`.

| Build | Seconds | Committed | Failed | `OUTCOME_UNKNOWN` among them | Faults | Audit |
|---|---|---|---|---|---|---|
| `9ac7273f` | 240 | 381,006 | 105,215 | 259 | 14 kills, 8 lost sync counters (6 in one power loss), an empty disk, a split, a leader transfer, a join and a removal | Passed |
| `12031af5` | 220 | 340,232 | 106,322 | 1,272 | 12 kills, 8 lost sync counters (6 in one power loss), a split, a join and a removal | Passed |

The join and the removal came last in both runs, so the load may have ended before the removal did.

## Findings

- The manual did not say that `transfer-leader` needs a finalized upgrade. It does now.
- A standalone server on an old image, with the sync counter of its later run, stops until `accept-loss`. The first test wrongly expected it to resume.
  The second ran that command, and found all of the image's data. The command had exited with 1, because the busy server took over 3 s to confirm the epoch.

## Controls, and errors of the test

| Control, which the manual warns against | Result |
|---|---|
| `trust-disk` for an old image and for a server that had stopped early | 2,843 failed checks |
| `trust-disk` for only the latter | None, because the image still did not vote |
| `trust-disk` with slow clocks, while two servers that ran 40 s longer are missing | 36 commits out of real-time order |
| The same with 3 to 7 s | None: a cold start adds the servers' uptime to the saved time, which hid the difference |

Fourteen of the 16 restarts had that short lead, so they test the order only weakly. They do show that no put committed while one survivor was missing and the other's disk was unproven.
The other two had a lead of 35 s, on `12031af5`: one waited for the missing server, and one resumed without any `clock` file, in the right order.

In two runs a race in the test ended one of its two threads for later reads. One of the 8 runs on old directories, and a run on one server of `eea03ff` that is not counted,
sent payments in a syntax that `eea03ff` lacks. Only their puts and TTLs crossed the upgrade; the run with three servers was repeated with the right syntax.

## Not tested

- Partitions, pauses, full disks, TLS, several loops, and more than six members. Reboots kept unsynced writes, and no wall clock changed within a process.
- The Java client's transactions across an upgrade. `bench` used them only on this release.
- Two servers of `eea03ff` or 1.0.0, one of `c272b4d`, an unfinalized 1.1.0, and stripes under `accept-loss`.
- The two cases in which a cold start [waits more than 1.1.0](../decisions/cold-start-time.md#what-waits-less-and-what-waits-more). The random kills did not show them.
- The comparison of the builds on three or five servers, or without a restart of all.
