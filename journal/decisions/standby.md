# A standby stages partitions of the feed, and applies them in rounds

A standby must show whole transactions up to one timestamp, have any size, and survive failovers and splits on both sides.

## Options

| Option | Assessment |
|---|---|
| Ship each shard's log to a twin | No decoding, but both clusters need the same shards, splits and stripes. A cut across shards still needs a resolved timestamp. |
| Each standby shard pulls its slots | A striped credit is recorded on its stripe's shard, so every shard would read every shard of the primary. |
| Replay each commit as a transaction | Reuses everything, and costs as much as the primary. Parallel replays are not a prefix of the primary's history. |
| Store writes at the primary's timestamps, and read at a safe one | A replica keeps one version and a short undo log. A stalled partition would need versions without a bound. |
| **Stage, then apply in rounds** (chosen) | A write costs its bytes in a log entry and one apply, with no lock, prepare or outcome. |

## Design

- **Pullers** keep no state. Each reads one partition, so the primary sends each commit once. A shard remembers the last position of each
  partition, and drops repeats. That makes failovers, retries and two pullers of one partition harmless.
- **A round** is a two-phase commit of all shards, decided in the first shard's log. It commits at a timestamp of the standby's own clock, so
  snapshot reads, scans and named snapshots work unchanged. A round without all votes is aborted, since it delays reads.
- **One write mode** in each shard's log serves restores, standbys and fences. Setting it waits for the shard's undecided prepares, so the fence's timestamp is
  after every commit. An owner that has released it cannot set it again, which makes its delayed requests harmless.
- **A refused write** is `UNAVAILABLE` with the reason `WRITES_DISABLED`. `ERR` would tell a retried idempotent request that it never committed.
- **The first copy** is the restore's `Load` of a named snapshot.
- **The lease** on the primary's feed lasts 24 hours. A backup's hour would lose a standby to an ordinary regional outage.

## At 1,000 servers and 4,000 shards

Calculated. A round is 8,000 requests from one thread, so the interval grows by 100 µs a shard, to 400 ms. That is 20,000 requests and log entries a second,
and adds about 0.6 s of lag. Each of 32 pullers receives 10,000 pushes a second, and sends each chunk to as many shards as it has keys for.
The pullers, and the 32 MiB that may be staged for one round, bound the rate. At 400 ms that is at most 80 MB/s, far below such a primary's capacity. Both
would have to grow with the cluster, and rounds would need a tree. Nothing was run beyond six servers.

## Checks

`bin/simulate standby` runs transfers on a primary, snapshot reads on the standby, and faults and splits on both. Each read must equal the
primary's feed up to some timestamp. Seeds 100 to 299 passed, with 99,981 commits and 37,892 reads. Of their promotions, 48 had a healthy primary, 50 a
faulty one, 53 one that was cut off and 49 one without power. All of the first and 49 of the second kind were lossless.

Six planted bugs, in 40 seeds each:

| Bug | Failing seeds |
|---|---|
| A read does not wait for an open round | 4 |
| A shard stages repeated changes again | 10 |
| A checkpoint omits the staged changes | 12 |
| A round applies the partitions out of order | 31 |
| A promotion does not wait for the commits up to the fence | 3 |
| The child of a split lacks the staged changes | 0 |

The last one now has a scripted test, which fails with the bug.
