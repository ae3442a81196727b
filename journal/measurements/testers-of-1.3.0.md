# What model testers found in the fixes of 1.3.0

Each tester was a model that wrote none of the code, and had 30 to 60 minutes on unchanged processes. Nearly every group of fixes had a regression or a remaining case, and several second fixes did too.

## Finds

| Area | Fixed | Open |
|---|---|---|
| The cluster's time | [A step of the wall clocks, in three forms, and an unheard generation](../bugs/clock-step-starts-time.md) | A suspended server's vote leaves the time behind. |
| Clients and users | [Ed25519 keys](../bugs/client-key-types.md), [a renamed marker](../bugs/user-file-widens-rights.md), a digest that no longer decided, retries on a stopping server | An unavailable shard fills the Node.js client's pool. |
| Feed | [Readers exhausted the heap](../bugs/feed-readers-of-small-writes.md), or [starved each other](../bugs/feed-readers-starve-each-other.md) | |
| Backup | A paused restore exited, [a waiting job displaced a restorable one](../bugs/failover-starves-continuous-backup.md), [leaked and wrongly released leases](../bugs/deposed-coordinator-ends-lease.md) | A limited user's backup fails beside 1.2.0. Three jobs exhaust a heap of 384 MiB. |
| Storage | [Two corrupt snapshots after a crash](../bugs/crashed-copy-corrupts-snapshot.md), [a failed sync of the manifest](../bugs/failed-manifest-sync.md), [unsampled garbage](../bugs/unsampled-garbage-fills-disk.md) | |
| Standby | A lifted fence, a late check, a false `BROKEN`, and most of an emptied shard | A promotion before the finalization; a failed or cancelled one that acts later |
| Recovery | [Two authors of exclusion records waited for each other](../decisions/exclusion-records-in-upgrade.md) | [Two cases after `trust-disk` on an old disk](../decisions/conflicting-leaders.md) |
| Commits in doubt | [A hot key and a wide commit stayed locked for 15 s](../decisions/bounded-backlog.md) | |

## What held

The checkers are the testers' own, and not all were tried on planted anomalies.

| Check | Size | Result |
|---|---|---|
| Histories under overlapping faults, 3 to 6 servers | 245,479 requests, 87 faults | No lost or partial commit, stale read, false deadlock or early timeout. All 790 cycles from 3 s after a fault ended within 1.06 s. **27 of the other 1,507 took over 2 s.** |
| Histories on two releases, with power loss, rollback and finalization | 157,891 operations, 67 faults | No safety violation. 18 RESP replies were late on saturated CPUs, and 65 `UNAVAILABLE` errors were not explained for certain. |
| A model of the store on small disks | 2.4 million writes, 64 kills, 51 splits, 10 rollbacks | No wrong value |
| Wide transfers on 24 shards, after the fixes of recovery | 275,000 transfers, 33 faults | Exact balances |
| Two clusters with a standby | 5,743 payments, 4,510 reads | No torn read or loss |
| Feed and backups under faults | 6,548 commits, 16 restores | Complete and equal |

## Leads that nobody followed

- A checkpoint that is repeated after a full disk, and a sync of the manifest that fails for lack of space. A failed sync of the store's directory once left the server running.
- `promote --no-fence` can lift the fence of a pending cancellation. A transaction in doubt can keep the primary fenced. Behind a TCP proxy, a dead primary counts as silent only after 30 s.
- A job that retries a failing bucket holds all thread permits. A late upload can complete a replaced backup, which 1.2.0 then restores.
- After `accept-loss`, `restore --resume` can take an earlier restore of the same backup for its own.
- About 25 `FEED.READ` clients that stop reading large replies make the server close healthy ones.
- After a rollback, a server can keep a higher clock generation. A removed server that reboots can stop a shard with an old conflict.
- `OVERLOADED` came up to 8 s after some stalls of the log's sync.
- A backup that is being stopped moves to the end of the job table, so after a failover it may wait for memory. Two standbys that both allow a loss may keep replacing each other's fence.
- No tester ran the Python and Node.js clients' handling of a stopping server.
