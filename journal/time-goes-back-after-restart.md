# After a restart with earlier wall clocks, a later commit preceded an earlier one

A model tester found it on server processes. All servers were killed, and two of an idle shard started first, with clocks an
hour behind. Their next commit was 25 s before an acknowledged one of another shard, in the feed and in a snapshot.

## Cause

Starting servers took the time from their wall clocks, and raised it only to their own shards' last timestamps.

## Fix

Each server saves the cluster's time twice a second in `clock`. It starts no lower than that time plus its own uptime. Unless
its wall clock is already later, it first waits for 1 s, which covers what it had not saved. Adding that second instead would
put the cluster's time ahead after every quick restart. Logging the time in each shard would keep idle shards writing.

## Servers that stopped first

Suppose a shard's servers stop, the others commit for another hour and stop, and the first then start alone with clocks an hour behind.
Their commits and snapshots get timestamps below acknowledged ones. This was first called unfixable, which is true only of the timestamps.

A snapshot can be refused. Once a replica has rejoined its group, it serves no unretained snapshot that precedes a commit which it has by then.
A later read of the early snapshot thus gets `UNAVAILABLE` instead of omitting the commit. If the other servers kept running behind a partition,
nothing rejoins, and the clock difference is unbounded until it heals, as for any servers that cannot exchange messages.

No protocol can order the timestamps. Let one group start alone, commit A and stop, and then another start alone and commit B. In a second run
they take turns in the other order, with wall clocks that show each the same times as before. All disks and messages are equal, so the feed has
one order in both runs. The only escape is that a group waits for the others, and a group must resume once its own three servers are back.
A and B share no key, so either order is serializable.

## A timestamp that is far ahead

The design review noted that hybrid clocks adopt any peer's timestamp for good. They must: votes have made it a commit's. It has had no effect on
results since [shard time](shard-time.md): TTLs do not use timestamps, and the cluster's time continues from the adopted one at the monotonic rate.
`WallClockTest.timestampYearsAheadFromAPeerChangesNoResult` checks that, and passed without a change.

## Cost

Two synced writes of 16 bytes a second. After all servers restart at once, shards may wait for up to 1 s.
A restarted replica that becomes the leader no longer serves the snapshots between its last checkpoint and its return.

## Tests

`WallClockTest.commitAfterARestartWithEarlierClocksFollowsOneOnAShardThatIsStillDown` fails without the fix.
`checks/bugs/outcomes/slow-clock-reorders-commits.py` shows it on processes. `StaggeredRestartTest` covers servers that stopped first.
