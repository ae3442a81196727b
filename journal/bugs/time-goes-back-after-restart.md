# After a restart with earlier wall clocks, a later commit preceded an earlier one

A model tester found it on server processes. All servers were killed, and two of an idle shard started first, with clocks an
hour behind. Their next commit was 25 s before an acknowledged one of another shard, in the feed and in a snapshot.

The quorum rules below were later [replaced](../decisions/cold-start-time.md), which closed the cases that they leave open.

## Cause

Starting servers took the time from their wall clocks, and raised it only to their own shards' last timestamps.

## Fix

Each server saves the cluster's time twice a second in `clock`. It starts no lower than that time plus its own uptime. Unless
its wall clock is already later, it first waits for 1 s, which covers what it had not saved. Adding that second instead would
put the cluster's time ahead after every quick restart. Logging the time in each shard would keep idle shards writing.

## Servers that stopped first

Suppose a shard's servers stop, the others commit for another hour and stop, and the first then start alone with clocks an hour behind.
Their commits and snapshots got timestamps below acknowledged ones. This was twice called unfixable.

The first attempt refused snapshots: a replica that has rejoined its group serves no unretained snapshot that precedes a commit which it has by then.
That left the feed's order wrong. It also left snapshots wrong if the others kept running behind a partition, because then nothing rejoins.

**Someone must wait.** Let one group start alone, commit A and stop, and then another start alone and commit B. In a second run they take turns in the
other order, with wall clocks that show each the same times as before. All disks and messages are equal, so the feed has one order in both runs.
A group that cannot exchange a message with the other, directly or through a third server, must therefore not commit in one of the runs.
"No guarantee depends on a wall clock" and "a group resumes when its own three servers are back" cannot both hold, and the second costs only time.

**Fix.** Every commit is on a quorum of a shard, whose servers have saved a time within 1 s of it. A server that finds no running one therefore asks all
servers for their saved times, and takes the highest once the silent ones form no quorum of any shard (`StartupReadings`). One silent server, or one
silent zone, delays nothing. A server counts only if its own map passes the same test, since the asker's map may predate a move. Readings expire
after 1 s, because their sender may then commit behind a partition. `status` and `/ready` name the awaited servers, and `trust-disk` ends the wait.

| Rejected | Why |
|---|---|
| A bound on timestamps, leased from the placement group or a majority of servers | Running servers would stop when the lease ends. The chosen rule costs nothing while any server runs. |
| Slow the time while a shard is down, and restart above it | Two groups that restart in turn still have no order. |
| Wait only if a wall clock is before the saved time | A clock can be behind by less than the downtime. |
| Wait only with the feed on, and otherwise refuse snapshots | Snapshots of both sides must be refused when the times merge, which needs an epoch in every read. |

**Open.** A server of an earlier build still starts from wall clocks, and the others adopt its time (`OpenSnapshotBugsTest`). Its reading equals that of a server that never stopped,
and two such servers commit without any other. The refusal of snapshots remains for this case, and for `trust-disk`.

A model tester found three faults in the wait. A dead learner counted as a quorum beside a sole voter, or together with the voter of its own zone (`StartupReadingsTest`).
Leaders kept logging cutoffs with frozen timestamps, so a restore took the wait for downtime, and its TTLs were
too long by as much. They now log none until the clock is set (`ClockWaitTtlTest`). And a refused `trust-disk` ended the wait too.
The messages that await the time are now bounded in bytes, since the wait can be long.

## A lost saved time

A lost or old disk has also lost its saved time. If the only other server of its last quorum was silent, wall clocks decided. This was found by reading the fix above.

**Fix.** A server counts itself only if it has a saved time and its replicas prove its disk current (`DiskProof`). Otherwise it waits while it forms a quorum with silent voters.
Its readings already say whether it waits, so the others do not count it either, and no message changes. `LostSavedTimeTest` fails without this.

Counting only provably empty or old disks was rejected, because after a reboot an old copy looks like the original. The first version also waited for a silent learner,
and stopped a shard whose three voters were back after a power loss (`checks/bugs/operator/dead_learner_blocks_power_up.py`). Two cases are therefore not covered: a last quorum of the lost
disk and a learner whose promotion is in no map, and an old disk that recovers all its replicas and restarts again before it has learned the time.

**Cost.** After a power loss of all servers, one missing voter stops all shards instead of its own, until it returns or until `trust-disk`.

## A timestamp that is far ahead

The design review noted that hybrid clocks adopt any peer's timestamp for good. They must: votes have made it a commit's. It has had no effect on
results since [shard time](../decisions/shard-time.md): TTLs do not use timestamps, and the cluster's time continues from the adopted one at the monotonic rate.
`WallClockTest.timestampYearsAheadFromAPeerChangesNoResult` checks that, and passed without a change.

## Cost

Two synced writes of 16 bytes a second. After all servers restart at once, shards may wait for up to 1.3 s,
and each server connects to every other. If a quorum of any shard does not return then, **no shard serves** until it does, or until `trust-disk`.
A restarted replica that becomes the leader no longer serves the snapshots between its last checkpoint and its return.

## Tests

`WallClockTest.commitAfterARestartWithEarlierClocksFollowsOneOnAShardThatIsStillDown` fails without the fix.
`StaggeredRestartTest` covers servers that stopped first, and `checks/bugs/outcomes/slow-clock-reorders-commits.py` shows them on processes.
The first line of `status` counted waiting shards as available until a model tester noticed (`checks/bugs/client/status-counts-waiting-shards.py`).
