# Scans lost their snapshots within the documented limits

Model testers found four causes on server processes.

| Cause | Fix |
|---|---|
| The client remembered only the last of its parallel ranges as retained. | It keeps all retained slots. A resumed transaction renews its lease on every shard. |
| The client did not resume after the idle timeout, which its own pause of 35 s caused. | It resumes if a `scan` is running. |
| Two scans with one timestamp shared a snapshot, and the first to end dropped it. | Each has a random lease id, and its own snapshot. This needs a new client and cluster version 2. |
| Abandoned scans filled the 16 snapshots for 2 minutes. | At the limit, a new snapshot replaces one whose transaction has ended or missed two renewals. |

Making timestamps unique instead would advance the clocks by milliseconds for each scan.

Two connections could also take all 4,096 pins of a loop, as [connection-shares.md](../decisions/connection-shares.md) noted. A pin now carries its
connection's count, and the shard keeps the last quarter for light connections.

A first page still failed if a shard refused its pin, or lost it, because its leader had changed after the choice of the timestamp. Nothing has
been read by then, so the scan now chooses again, up to 8 times. It does not after 3 s, when the refusal may itself be a shard's timeout.

A scan that is not its transaction's first read cannot choose again, and still fails. A follower has no earlier value of a key that it overwrote without
having it cached. The scan gets the retryable `UNAVAILABLE` before its first page, under the manual's limit "all still in one leader's cache".

| Attempt | Result |
|---|---|
| Followers load every key that they write, as they do counters ([patch](../experiments/followers-load-replaced-values.patch)) | The scan of `OpenSnapshotBugsTest` succeeds. But a slow follower falls further behind, which fails `SlowServerTest.machineTenTimesSlowerLosesEveryLeadershipAndRegainsNone`: it needs 5 to 10 s after the load to agree, instead of under 5 s. `RetentionRetryTest` loses its premise. A new leader that has restarted since the first read still has no history. Rejected. |
| The same, only while the follower is current | Not built. It adds a third condition to the limit, and keeps the reads and the cache space on every write. |
| Each replica keeps a store view that is 5 s old, and reads a missing earlier value from it | Not built. It costs no read until a scan needs one, but adds a second source of history to every snapshot read, where a mistake is a wrong value instead of an error. |

A complete fix is possible: log each write's replaced value, or retain a snapshot at every read-only transaction's first read. Either puts the cost on transactions that never scan.

## Tests

`FirstPageTest` covers the refused pin, and `OpenSnapshotBugsTest` has the later scan as an expected failure. `ScanRestartTest` and `SnapshotPinTest` cover all but the client's pause. `checks/bugs/client/parallel-scan-restart.py`,
`client/scan-client-pause.py`, `history/scans-share-snapshot-lease.py` and `history/ended-scans-keep-snapshots.py` show the four on processes.
