# Each leader change extended an abandoned snapshot by two minutes

A model tester ran `ScanRestartTest.abandonedSnapshotIsDroppedAndItsScanFailsAtOnce` with other seeds, and 5 of 11 failed.

## Cause

Only the leader knew when a lease was last renewed, so each new leader granted a whole one.

## Fix

From cluster version 2 on, the leader logs each renewal. Every replica counts the time since then, but only while it knows a leader,
and a new leader grants the rest. Counting from the coordinator's messages instead would let a follower that missed them drop a live
snapshot. A replica that has restarted, moved or split off counts from 0, which can only lengthen a lease.

## Cost and tests

One log record every 10 s for each scan and shard. `ScanRestartTest.failoverDoesNotExtendAnAbandonedLease` fails without the fix.
