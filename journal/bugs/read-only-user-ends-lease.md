# A read-only user ended a standby's lease

**Found by** a model tester, in release 1.2.0. The standby was then broken for good. The same user could take all 64 leases, and a writer could create a restore's marker, so that `backup` failed.

**Cause.** A lease had no owner, and its id is in a snapshot's name. Nothing reserved the marker's prefix.

**Fix.** The server that receives a request names its user in it. A lease stores its first user, and only that one or an admin can end it; the replicas check that as they apply the command. A user has 16 leases, and all users but admins 48.
A read of such a user loses its saved timestamp, with which it could have emptied any lease. Only an admin writes under `{probekv:restore}:`. An admin with key patterns counts as a user. Leases are audited.
Before finalization no owner is stored, and only a standby's lease is protected.

These are all requests that `Role` allows a read-only user:

| Request | What it can change |
|---|---|
| `Get`, and `Read` or `Scan` in a read-only transaction | It keeps old values in memory until the transaction's timeout. It takes no lock. |
| `LongScan` | It retains a snapshot on the shards under a lease id that the client chooses, until that expires. Another user's id is random and never listed, but clients that send 0 share one lease for a timestamp. |
| `Commit` without writes, `Rollback`, `KeepAlive` | Only the transactions of its own session |
| `Ping`, `GetMap`, `ListSnapshots` | Nothing. The names of snapshots show lease ids, which now grant nothing but a renewal. |
| `GetStatus` of the feed | A shard that records logs its clock, at most every 25 ms. |
| `Read` of the feed, `StreamFeed` | The same, every 50 ms. It renews any lease that it names. It can report a stall, which suspends the aging of entries and leases, up to the feed's share of the disk. It can report a false lag, which raises the alert. |
| `SetLease` | It starts the recording, for at most 16 leases, and ends its own. |

**Not chosen.** Mixing the user's name into the id needs no stored owner, but ends the leases of running backups at the upgrade, and cannot count them. Denying a saved timestamp would fail the local backups of 1.2.0, which send one.

**Cost.** One prefix comparison for each write of a user that is no admin. Writes of different roles are no longer committed as one group.

**Tests.** `LeaseOwnerTest`, `AccessGuardTest`.

**Original script.** access/read-only-user-breaks-standby showed the bug before the fix, and holds after it.
