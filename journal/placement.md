# Placement

The fleet must heal and balance itself, payments must continue while the placement group is down, and
the cost per server must not grow with the cluster. Options without figures were only reasoned about.

## Who owns the map

| Option | Assessment |
|---|---|
| The placement group owns it, and shards obey | A split or move that commits just before the group fails leaves a map that nobody can correct. |
| Gossip alone | Server and shard ids still need agreement. |
| Shards own their entries, and the group collects them (chosen) | Any server can correct any other. |

This is cheap because shards never merge. A shard's first slot is constant, so ranges are a grow-only
set; replicas are ordered by log index and leaders by term.

Moves are not replicated. The repair planner must handle surplus learners and voters anyway, so a new
placement leader treats an unfinished move as such a group. The cost is one abandoned snapshot.

An aggregation tree would bound the leader's report traffic but has failures of its own. A report
interval that grows with the cluster does the same: the leader exchanged 378 placement messages a
second with 400 simulated servers and 395 with 1,000.

## Founding

An interrupted `init` must be repeatable, yet an empty disk must never create an existing group, and a
server that was never reached looks like one that was wiped. A marker on disk would not survive the
wipe, and would return with an old copy. So the founding plan names each process by a nonce that exists
only in its memory.

## Balancing: wrong guesses

1. **One load figure for leaders and replicas.** Two new tests failed. Growth from 3 to 12 servers left
   11 replicas on one server against a mean of 6, and the loss of most of a zone caused a move. Both
   passed, unchanged, once moves ignored leaderships.
2. **Move whenever it gains 20%.** Under payments, 400 simulated servers started 466 moves in 40 s, a
   fifth of all replicas. A move now also needs a sender or receiver that differs from its zone's
   median by a factor of 1.5. See [the fleet simulation](fleet-simulation.md).
3. **Take the action with the largest relative gain.** That favours the smallest shard. Candidates are
   now ranked by gain times weight. Growing from 3 to 400 servers, there were 159 shards after 182 s
   before changes 2 and 3, and 337 after. The two were not measured separately.
4. **A symmetric moving average.** Found by review: a pause in traffic would move replicas back next to
   a hot shard. Rates now fall 25 times more slowly than they rise.

The first version of the `vouch` test expected a leader to step down when its only reachable follower
is recovering. It stayed leader and committed nothing, so the test was changed to assert that no payment
commits and that every replica is still recovering. Leaders now do step down, and the test asserts all three.

## On server processes

`payments` ran at 1,500 a second for 100 s on a machine shared with other jobs (load average about
50 on 32 cores). Meanwhile three servers joined three, six shards became 13, one server was drained
and removed, one was wiped, and one was killed and removed. No payment failed and the audit of 161,681
payments passed. The run missed the SLO, with a p99 of 142 ms. The second of the first automatic splits
had a p99 of 471 ms and 525 retried `UNAVAILABLE` aborts; a later split had no aborts. The cause of
that difference was not isolated.
