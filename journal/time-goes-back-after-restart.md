# After a restart with earlier wall clocks, a later commit preceded an earlier one

A model tester found it on server processes. All servers were killed, and two of an idle shard started first, with clocks an
hour behind. Their next commit was 25 s before an acknowledged one of another shard, in the feed and in a snapshot.

## Cause

Starting servers took the time from their wall clocks, and raised it only to their own shards' last timestamps.

## Fix

Each server saves the cluster's time twice a second in `clock`. It starts no lower than that time plus its own uptime. Unless
its wall clock is already later, it first waits for 1 s, which covers what it had not saved. Adding that second instead would
put the cluster's time ahead after every quick restart. Logging the time in each shard would keep idle shards writing.

## What no fix can cover

Suppose a shard's servers stop, the others commit for another hour and stop, and the first then start alone with clocks an hour behind.
Their disks, clocks and messages equal those of a run in which all stopped together and the clocks are right. They could only
refuse to serve until every shard answers, and then one lost shard would keep a restarted cluster down.

## Cost

Two synced writes of 16 bytes a second. After all servers restart at once, shards may wait for up to 1 s.

## Tests

`WallClockTest.commitAfterARestartWithEarlierClocksFollowsOneOnAShardThatIsStillDown` fails without the fix.
`checks/bugs/outcomes/slow-clock-reorders-commits.py` shows it on processes.
