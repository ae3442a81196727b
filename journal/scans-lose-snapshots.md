# Scans lost their snapshots within the documented limits

Model testers found four causes on server processes.

| Cause | Fix |
|---|---|
| The client remembered only the last of its parallel ranges as retained. | It keeps all retained slots. A resumed transaction renews its lease on every shard. |
| The client did not resume after the idle timeout, which its own pause of 35 s caused. | It resumes if a `scan` is running. |
| Two scans with one timestamp shared a snapshot, and the first to end dropped it. | Each has a random lease id, and its own snapshot. This needs a new client and cluster version 2. |
| Abandoned scans filled the 16 snapshots for 2 minutes. | At the limit, a new snapshot replaces one whose transaction has ended or missed two renewals. |

Making timestamps unique instead would advance the clocks by milliseconds for each scan.

Two connections could also take all 4,096 pins of a loop, as [connection-shares.md](connection-shares.md) noted. A pin now carries its
connection's count, and the shard keeps the last quarter for light connections.

A first page still failed if a shard refused its pin, or lost it, because its leader had changed after the choice of the timestamp. Nothing has
been read by then, so the scan now chooses again, up to 8 times. It does not after 3 s, when the refusal may itself be a shard's timeout.

A scan that is not its transaction's first read cannot choose again, and still fails. A follower has no earlier value of a key that it overwrote without
having it cached. It would need a disk read before each such write, and the history would have to survive its restart. That was not built.

## Tests

`FirstPageTest` covers the refused pin, and `OpenSnapshotBugsTest` has the later scan as an expected failure. `ScanRestartTest` and `SnapshotPinTest` cover all but the client's pause. `checks/bugs/client/parallel-scan-restart.py`,
`client/scan-client-pause.py`, `history/scans-share-snapshot-lease.py` and `history/ended-scans-keep-snapshots.py` show the four on processes.
