# Expiry and timestamps without wall clocks

## Problem

Expiry times were hybrid timestamps, which follow the fastest wall clock. [A guard](wall-clock.md) rejected a clock that
was ahead of another zone's, and three cases passed it: the snapshot ceiling read the wall clock directly, a clock could
be behind, and two zones could confirm each other. Each expired a 10-minute idempotency record at once. Expiry was also
evaluated anew at every read, so a transaction could read 100 and then add to 0. A slow clock let a snapshot see the
later of two writes without the earlier, for as long as the error.

The missing rule: a wall clock cannot measure a duration, and expiry is a write, so it needs a position in the log.

## Expiry

Each shard has a time that advances with its leader's monotonic clock. A logged cutoff `(timestamp, shard time, locked
keys)` expires values. Only the kept option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| A stricter guard | A majority of wrong clocks, or a single server, always passes. |
| Each leader compares expiry times with its own shard time | Not early, but a key returns after a leader change, and a snapshot read does not repeat. |
| One logged delete per expired key | Locks and history come free, but a scan sees due keys, and every payment costs a second log record. |
| A cutoff, and each lock holder keeps the cutoff of its first read | Others see the key expire and then see the holder commit on its value, which is not serializable. |
| A cutoff that waits for lock holders | One open transaction stops a whole shard's expiry. Kept only beyond 64 overdue locked keys, and for prepares restored by a new leader. |
| A cutoff that lists the locked keys | Kept. |

- A follower sets its clock back to each logged reading. Taking the maximum looks natural and is wrong: a restarted
  leader is behind its followers, and a key that it wrote would lose the difference at the next leader change. That
  mutation passed 100 seeds of the fault simulation, so `ExpiryTest` has a case for it.
- The loop caches its monotonic time for a turn. A pause inside a turn would have shortened a TTL, so these readings
  bypass the cache.
- A TTL starts at the prepare, not the outcome. Leaders apply outcomes ahead of the log, so replicas would disagree.
- Overlapping shared readers could keep a key forever. One second after it is due, new readers queue for an exclusive
  lock, which the deadlock detector sees.
- Downtime of all replicas is not counted. Only a wall clock could measure it.
- A read of a due key logs a cutoff itself, so `ExpiryTest` finds a key present 10 ms before its TTL and gone 20 ms after.
  Otherwise a shard logs one every 100 ms while keys may be due, and every 5 s while any has a TTL.

## Timestamps

`ClusterClock` replaces `WallClockGuard`, its setting and its metric. Hybrid clocks run on the monotonic clock plus an
offset, and servers adopt the highest reading that they receive. A wall clock is read only when no running server answers.

| Option | Assessment |
|---|---|
| Restart a snapshot that meets a version of uncertain order | Needs an error bound, which is what a wrong clock breaks. Scans and backups cannot restart cheaply. |
| Follow the highest wall clock | Corrects slow clocks, but each forward step opens a window until it has spread. |
| Raise the cluster's time to each new leader's ceiling | Would close the 150 ms window after a leader change, but timestamps would gain 150 ms on the Unix time with each one. |
| Exchange monotonic readings | Kept. Four small messages a second per server. |

`WallClockTest` commits two writes 5 ms apart on two shards, with errors of 400 ms and 1 h in both directions, and with
none, half or all of the servers restarted under the error. With hybrid clocks on the wall clock all 12 cases fail; with
`ClusterClock` none does.

## An election made expiry late

The independent check found keys that expired 0.5 to 0.7 s late after a pause. A follower set its clock back when it
*applied* a reading, and a failed leader's last entry is applied only after the election. The reading now counts from the
replica's last append of a command, which is no earlier than the entry's arrival, so it is still never early.

The repeated check failed again, with one key 0.6 s late after a series of pauses. A follower that received a reading late kept
it until the next, up to 5 s later, and could become leader meanwhile. Keeping the larger of two readings would need the term and a
bound on drift. Instead a shard with expiring keys now logs a cutoff every 100 ms, as one with due keys already did. That costs an
otherwise idle shard ten log entries a second.

A third run had one key 0.45 s late, 3 s after its leader's isolation. A new leader expired nothing until the prepares of its
predecessor were decided, which takes seconds if their coordinator was that leader. It now loads their keys and treats only
those as locked. That this was the run's cause is inferred from the timing.
