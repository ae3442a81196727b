# Scans in a few seeds lose their snapshots to a documented limit, not to the accepted loss

**Found by** the simulator: seeds 500031520808 and 500031522123 of `d019e2ef`, of 2,500 with an accepted loss and slow scans. On `486420a9`, seed 500031521692 of 4,000 fails alike.

**How it showed.** A later page gets `UNAVAILABLE ... has not retained the scan's snapshot`. No answer is wrong. In the first seed, the shard's leader was asked to retain the snapshot.
Then came joins, two damaged disks, and the removal of the scan's coordinator. The second has slow disks and one kill.

**Wrong guesses.** That the accepted loss was involved. That lost lease releases had filled the shard's 16 retained snapshots: a print at that refusal never fired in either seed.

**Cause.** In both traces the shard answered `RetainSnapshot` with `TOO_OLD`, at 5 and 4 timestamps of the same scan, and the scan then stopped restarting.
A seed draws a version cache of 4 KiB, 64 KiB or 16 MiB, and retention needs about 50 ms of history: two log records. A scan restarts 8 times, which includes rejected pins.
It then returns its first page from the pins alone, and fails if a later fault takes a pin or its coordinator.
`docs/client-guide.md` lists this limit. `SlowScans` does not know it, so about one seed in 1,000 with slow scans fails on it.

| Option | Assessment |
|---|---|
| Fail the first page after the last restart | Makes the promise unconditional. But under cache pressure no long scan would start, while today all finish unless a server fails too. |
| Restart without a bound | The same, as a livelock. |
| Retain from the leader's pin | The pin has the old values, but not which keys changed between it and `StartSnapshot`. |
| Log `StartSnapshot` before choosing the timestamp | Needs no history, and so removes the limit. It changes two messages and a log record, and adds a quorum round to each long scan. Not built. |
| Keep the limit, and script it (chosen) | |

**Test.** `OpenScanBugsTest` expected the failure from one seed, so any change to a message or timer broke it. `RetentionLimitTest` replaces it. It withholds each
`RetainSnapshot` until a 4 KiB cache has evicted its timestamp. After 8 evictions the scan survives a restart of all servers, and after 9 it gets the seeds' error.

**Also untraced.** On `486420a9`, seed 500031520698 ends with a shard that is still stopped after `accept-loss`. That seed takes another course on later commits, so its pass there proves nothing.
