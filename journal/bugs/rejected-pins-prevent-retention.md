# Rejected pins used up the restarts that a scan needs for its retention

`bin/simulate --seed 10091005050` failed: a scan got `UNAVAILABLE` at its ninth page. Named snapshots were only the load.

With a small cache, shards rejected the scan's pins at eight timestamps, and it restarted each time. At the ninth, a leader crashed before it had logged the retention,
and its successor answered `TOO_OLD`. One counter bounded both kinds of restart, so the scan continued on its pins alone, and the next fault ended it.
The manual promises eight newer snapshots for a failed retention.

| Option | Assessment |
|---|---|
| Fail the first page whenever the snapshot is not retained | A shard that can pin but never retain, such as one with a tiny cache and over 16 starting scans, would serve no long scan at all. |
| **A counter for each cause** (chosen) | A rejected pin beyond its limit fails the first page, which is safe to retry. Only nine failed retentions leave a scan unprotected. |

`RetentionLimitTest.rejectedPinsDoNotCountAgainstTheLimit` is the script.
