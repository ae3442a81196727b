# `restore --time` restored another time

A model tester found two cases on server processes. After a pause during a restart, a restore had commits from 6 s after the requested
time. After clocks had once been 10 minutes ahead, it lacked commits from before it.

## Cause

`restore` used a Unix time as a timestamp. But the cluster's time follows monotonic clocks, and never falls. In the first case it was
also set from a wall-clock reading that had waited in a socket.

## Fix

- Every second, a backup asks up to nine random servers for the difference between their wall clock and the cluster's time. It stores
  the median with each block of changes, or the range if no majority is within 1 s of it. `restore` converts with it, or refuses an ambiguous time.
- The backup host's clock only confirms a single server, or chooses between two medians, because it may be a server's clock.
- A clock that a peer's wall clock has set also takes that peer's following readings.

Making the cluster's time follow the wall clocks cannot work: it must never fall.

## Limits

Differences under 100 ms are ignored, so that printed times and those of the feed stay exact. At first, `PointInTimeProcessTest` failed
on healthy clocks. That revealed a third cause, now fixed: a server set its time from a wall clock that it had cached at the start of its long first turn.
Blocks that release 1.0.0 wrote have no
sample, and use the nearest one, if any.

## Failed attempts

Ignoring differences under 1 s, and letting a starting server prefer its own wall clock within 1 s of its peer's, was wrong. A model
tester showed that one clock 0.9 s ahead then made a restore omit 0.9 s of commits (`restore-time-with-one-fast-clock.py`).
A starting server takes the lower reading again, and both readings are current instead of cached. The cost: the cluster's time can start
a message delay behind. Beyond 100 ms, only a numeric timestamp selects a commit exactly.

Taking the median of the shard leaders' clocks, and letting the host choose between it and the cluster's time, assumed three independent clocks.
A model tester showed that one slow clock sets the cluster's time at a restart and can also lead most shards (`restore-time-with-one-slow-clock.py`).
The restore was late by the downtime. Each server now has one vote, and the cluster's time none. The cost: nine connections a second, a start up to 1 s
later beside a silent server, and refusals where the only two clocks disagree.

## Tests

`WallClockTest.readingsThatWaitedForAPausedServerDoNotDelayTheClustersTime` fails without the fix, and `WallClockIndexTest` covers the
conversion. `checks/bugs/outcomes/paused-start-delays-cluster-time.py` and `restore-time-after-fast-clock.py` show it on processes.
