# Snapshots pause only while something waits; a rebuild within the SLO is not shown

## Problem

A loop sent one chunk of 128 KiB every 4 ms, whatever the machines had free. A wiped server filled at 44 MB/s, with half of the seconds outside the SLO.

## Change

A sender reads the next chunk at once while at most two are unacknowledged and its loop's queueing delay is under 2 ms. Otherwise it keeps the old pace, so no
transfer is slower than before. The receiver's chunks become [sorted runs](sorted-runs.md). It adds no message, so nothing grows with the number of servers.

## Measurements

Every audit passed.

| Machine | Pace | Rate | p99 of a second during the rebuild, ms |
|---|---|---|---|
| 12 idle vCPUs, 15 million keys, 90,000 payments/s | New | 1.7 GB in the first 8 s, and 2.6 GB in 20 s | 400 to 1,500 |
| 4 saturated vCPUs, 3 million keys, 4,000 payments/s | New | About 22 and 22 MB/s | 82 to 2,490, and 154 to 598 |
| | Old | About 17 and 19 MB/s | 107 to 1,556, and 110 to 372 |

The first row is one run, measured by the size of the store. It is confounded: another server had restarted 19 s earlier with a cold cache, and every commit now needed it.
The other rows alternated, and missed the SLO before the fault too. They show that the sender falls back on a saturated machine, and nothing about latency.
**So the target of 200 MB/s within the SLO is not met, and this change's own effect on p99 is unknown.** Setting `MAX_UNQUEUED_CHUNKS` to -1 gives the old pace for a comparison.

## Not built: files, and several senders

By the costs of checkpoints, 200 MB/s of small keys take about one core to scan and two to buffer, write and merge. Files would save most of that:

- The sender's files mix all its shards and are not at one index, so it must still scan a view. It would write table files of 64 MiB instead of chunks.
- The receiver would store their bytes and ingest them, without the buffer. They overlap nothing, so no merge would follow. Its record stays partial until the last one, as today.
- The receiver must add the files' keys to the key filter, or reset their sections, and must ingest on the drainer's thread, between runs.
- A follower can serve half of the slots only from a view at the same applied index. That needs a log entry at which every replica takes a checkpoint and a view.
