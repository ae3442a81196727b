# A wall clock that is years ahead

The guard described here was later replaced; see [shard time](shard-time.md).

## Problem

Hybrid clocks adopt every timestamp that they see and never go back. `WallClockTest` sets one shard leader's clock
ten years ahead, commits one transaction through it, and corrects the clock. With no limit on the lead, which is
the earlier behaviour, the simulator shows:

| Subject | Result |
|---|---|
| Existing keys with a TTL | Gone on every shard that the transaction touched. |
| New keys with a TTL | They do not expire. The hybrid clock advances only by a microsecond for each event. |
| Idempotency records | They are ordinary keys, so the rows above apply with `withRecordTtl`. By default they have no TTL. Not run separately. |
| An open snapshot | It keeps its values. Versions are evicted by size, not by time. |
| A new snapshot | Its second read lacked a commit that was acknowledged 5 s earlier, with all wall clocks correct again. |
| Outcome records, keys without a TTL | Unaffected. Outcomes age by monotonic time. |

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Refuse timestamps from the future | A commit timestamp is decided by durable votes, and every participant's clock must pass it. A receiver whose own clock is behind would also refuse everyone. |
| Compare the wall clock with the monotonic clock | It misses a clock that is wrong at start, and cannot tell an error from a correction or a suspension. |
| Stop a server whose clock disagrees | A clock error becomes an outage, although commits need no clock. |
| The source ignores its own clock until another zone confirms it | Kept. Observed timestamps are adopted as before, so the commit protocol is unchanged. |

## Details

- Until the first reply after a start or a step, a loop defers messages to its shards. The wall clock may be right,
  and a key written at the older time would expire as soon as the clock is confirmed.
- A confirmed clock sends nothing. A rejected one sends two queries a second from each loop.
- The query carries its send time, so a delayed reply does not reject a correct clock.
- The query was first a `FindLeader` for shard 0, to stay within peer protocol 2. It got its own message when
  [joint membership](joint-membership.md) needed protocol 3.
- On three processes, one of them an earlier build, one server was restarted ten years ahead with libfaketime. It
  coordinated writes but led no shard. All 30 keys with a TTL of an hour stayed, and all 30 with 3 s expired.
- The guard would hide most forward jumps from the fault simulation. Half of its seeds, and the scripted commit
  tests, therefore run without it.
- A cluster whose hybrid clock is already ahead is not repaired.
- The first version asked any server, two new ones every 100 ms until one replied. The [fleet check](../measurements/promise-check.md) saw
  an idle server's connections grow with the cluster. A server now asks only those that it shares a group with, or the
  placement replicas if it has no group.
