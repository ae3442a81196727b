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
   median by a factor of 1.5. See [the fleet simulation](../measurements/fleet-simulation.md).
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

## Shedding leaderships

[One planner](placement-planner.md) has since replaced these rules.

After a failover, the successor of a very hot shard's leader also led seven cold shards, and lost one every 2 s.
With one fee account, 39 simulated servers have as hot a counter as 400:

```sh
bin/simulate timeline --servers 39 --fee-accounts 1 --rate 7000:3,14000:22 --fault 15=POWER_LOSS --hot-replicas
```

| Option | Assessment |
|---|---|
| Each server sheds by itself | It needs its followers' utilization, so a new peer message, and a rule that stops the balancer from undoing it. |
| A slowdown factor that rises quickly | One backlog would cost a server its leaderships for minutes. |
| Early reports, and a planner without cooldowns (chosen) | One component decides. It waits for the placement group, as all balancing does. |

One seed each. Each row is the effect of one rule.

| Rule | Before | After |
|---|---|---|
| A dominant shard has its leader's loop to itself | The successor led 8 shards, and 2 after 14 s | 1 after 2 s; 3 s with another seed |
| The slowdown factor does not apply to a dominant leadership | With no fault it moved to a slower machine, and p50 rose from 28 to 47 ms | It stays; 28 ms |
| It leaves a saturated leader whose rate has fallen (`SLOW_SERVER`) | After 9 s; 73,803 payments failed | After 6 s; 30,555 failed |
| A saturated loop sheds (`SheddingTest`, a loop 10 times slower) | At most one leadership every 2 s, by design | Three of four in 2 s |

After the power loss, p99 was normal from the third second instead of the fourth. That gain is small because a cold
leadership costs a hot loop only about 1 point at this size. In an earlier run a slower follower won the election.
It stayed 99% busy with no other leadership, and p99 was 62 to 140 ms. Reports cannot rank the followers' speeds, so that
leadership stays.

Wrong guesses:

1. **Utilization shows overload.** Batching keeps it between 85 and 99% over a wide range of load, and a backlog also
   gives 99%. A slow leader is therefore recognized by its commit rate.
2. **A gap between 80 and 95% prevents oscillation.** One leadership cost the straggler 18 points, and it alternated
   between one and two: nine transfers in 22 s. Raising its slowdown factor for each shed leadership left three.
3. **Followers' reports are recent enough.** When load saturated three servers at once, the first to report shed onto the
   last: 12 transfers. With early reports of any large rise, and a wait of 400 ms, there are none.
4. **Shedding can multiply the slowdown factor.** A straggler that had been busy before it saturated was counted twice, and
   lost every leadership in two of six seeds. `SheddingTest` found it. The larger of the two estimates now applies.

`SlowdownEstimate` had never met a deliberate straggler. A loop 6 times slower was 91% busy, lost two of four leaderships
within 4 s of its warm-up, and then stayed near 70% for 28 s.

Two drafts of the tests were wrong. Slowing whole machines tenfold also stopped them for 62% of the time. Three such
servers had no leaders when the audit began, which failed; it passed when started 20 s later. The tests now slow only
the loop. A dominant leader 20 times slower lost its leadership through elections, not transfers, so the rule against
returning is tested on scripted reports in `HotShardPlanningTest`.

## Findings of the fleet check

[The fleet check](../measurements/promise-check.md) found three hot replicas on one server, splits that stalled payments for 1 s, and a
founding server that kept 32 replicas. A scratch simulation of its growth phase reproduced the first two: 3 to 18 servers
from second 12, 500 payments a second, 100 locks that are each held for 1 s, and then three hot shards. Pairs are two seeds.

**Hot replicas.** A server stopped shedding once cold replicas had taken it below 1.5 times the median. Hot shards are now
separated regardless of total load. That takes 4 to 6 s; before, it took 35 s and over 45 s.

**Splits** had two main causes:

- The drain always lasted its full 400 ms if any holder was slow. It is now 100 ms, as for a leadership transfer. The cost
  is that transactions which needed the other 300 ms are retried.
- The child often lost a whole election timeout. Its first pre-vote request created an empty replica on members that had not
  forked yet. Their recovery requests made the candidate ignore them for that campaign, although they granted every later
  request. Pre-votes bind nobody, so only real votes are ignored now. This was found because `GrowthSplitTest` still failed
  after the other changes.

| Build | Payments over 250 ms | Slowest, ms |
|---|---|---|
| Before | 831, 767 | 1,242, 1,109 |
| After | 14, 21 | 291, 351 |
| After, but with the 400 ms drain | 547, 521 | 721, 779 |
| After, but ignoring those pre-votes | 582, 402 | 933, 770 |
| After, but refusing calls until the child exists instead of deferring them | 23, 35 | 359, 427 |
| After, but with 16 splits at once | 18, 13 | 561, 305 |

Four more seeds of the final build had slowest payments of 375 to 538 ms. The limit on moving slots shows no gain here. It stays
because it bounds the share of payments that wait for a flush, which takes at most 30 ms in the simulator.

Three server processes on 6 shared CPUs then split eight shards in turn under the same load, alternating the builds:

| | Slowest, ms | p99, ms | `UNAVAILABLE` aborts |
|---|---|---|---|
| Before | 1,008, 999, 1,028 | 443, 410, 570 | 1,136, 1,031, 906 |
| After | 334, 330, 346 | 40, 36, 65 | 361, 333, 386 |

**Growth.** Transfers and moves share a server's cooldown, and transfers went first. The table has the first second with 72
shards and every server below twice the mean replica count. Each row includes those above it.

| Change | Second | Most replicas at second 142 |
|---|---|---|
| Before | 133, 113 | 22, 21 |
| The changes above, without that of pre-votes | Never | 24, 24 |
| With it | 117, 102 | 21, 22 |
| A server with excess replicas moves one first | 85, 79 | 22, 21 |
| The replica count also defines excess | 87, 79 | 20, 19 |
