# Fewer hops in the two-shard commit gain 1 to 3 ms, and do not make twelve machines meet the SLO

## Problem

A checkout takes eight hops and a transfer ten. On twelve eight-core machines, `d019e2ef` had a p99 of 180 ms at 150,000 payments a second with idle cores,
so the time is in the hops. [Two shorter protocols were rejected](second-participant.md#rejected) for their packets. Under the [packet budget](packet-budget.md),
a further message between two of twelve servers usually shares a packet, so both were built with their recovery.

**Follower votes are chosen, by a small margin. Neither design is in the product,** because neither has had an independent test. All figures of the designs are simulated.

| Design | Path of a remote participant | Hops of a checkout | Applies to | Patch |
|---|---|---|---|---|
| Today | Client, coordinator, leader, follower, leader, coordinator, client | 8 | | |
| Follower votes | Client, coordinator, leader, follower, coordinator, client | 7 | Every client and RESP, from four servers on | [follower-votes.patch](../experiments/follower-votes.patch), about 320 lines and tests |
| Client prepares | Client, leader, follower, leader, client | 6 | Retrying calls of a new Java client that read first, have no condition or record expiry, and write at most 16 keys on 8 shards | [client-prepares.patch](../experiments/client-prepares.patch), about 1,070 lines and tests |

Each applies to its base commit alone. So the chosen design removes one hop, and only the other removes a whole round trip.

## Results

Every round trip takes at least 2 ms. Cells with two figures are seeds 1 and 2, and the others are seed 1. Each is one simulated second after a warm-up, or two seconds on 99 servers.
No payment failed, and the audit of each run in this table passed. Packets and CPU are per payment, and CPU includes the packets' processing.
The merchants' time is how long a checkout holds their locks. The wallets' time is the sum over a group transfer's 3.5 wallets.

| | p50, ms | p99, ms | Transfers' p50 | Server packets | Client packets | Server CPU, µs | Merchants locked, ms | Wallets locked, ms |
|---|---|---|---|---|---|---|---|---|
| **12 servers, 40,000/s** | 24.7, 25.1 | 46, 45 | 30.7, 31.1 | 3.61, 3.62 | 1.95, 1.96 | 394, 407 | 15.2, 15.2 | 107, 108 |
| Follower votes | 22.9, 23.2 | 46, 44 | 28.5, 28.8 | 3.64, 3.61 | 1.96, 1.96 | 403, 412 | 13.2, 13.2 | 103, 109 |
| Client prepares | 22.5, 22.9 | 45, 45 | 27.1, 27.6 | 3.84, 3.85 | 2.26, 2.26 | 423, 429 | 15.5, 15.7 | 102, 110 |
| Both | 22.7 | 48 | 27.6 | 3.82 | 2.24 | 434 | 13.9 | 96 |
| Neither, and no packet gap | 20.6, 21.2 | 46, 44 | 25.7, 26.5 | 6.81, 6.86 | 2.44, 2.46 | 447, 457 | 12.1, 12.5 | 91, 98 |
| **12 servers, 150,000/s** | 42.5 | 95 | 55.0 | 1.36 | 0.82 | 216 | 24.9 | 191 |
| Follower votes | 41.2 | 97 | 52.5 | 1.35 | 0.82 | 219 | 23.0 | 188 |
| Client prepares | 41.0 | 109 | 50.7 | 1.33 | 0.81 | 224 | 28.3 | 199 |
| Both | 43.0 | 99 | 53.0 | 1.35 | 0.82 | 229 | 26.4 | 194 |
| Neither, and no packet gap | 49.9 | 125 | 64.8 | 3.94 | 1.52 | 266 | 30.7 | 229 |
| **99 two-core servers, 37,500/s** | 22.3 | 53 | 27.0 | 9.73 | 2.82 | 2,032 | 14.9 | 98 |
| Follower votes | 21.1 | 50 | 25.6 | 10.92 | 2.81 | 2,194 | 13.5 | 93 |
| Client prepares | 19.2 | 46 | 23.8 | 11.16 | 4.40 | 2,213 | 15.3 | 92 |

One second has few of the machines' pauses, so the differences in p99 and in the wallets' time between the designs are not established.

- **On twelve servers, follower votes cost no packet.** On 99, connections are sparse and they cost 1.2, a little more than the earlier emulation's 0.9. The real fleet of 400 was limited by its packets, so they may lose there.
- **Client prepares save two hops, but gain little more.** Probable causes, not isolated: the commit ends with the slower of two equal paths, and the client's prepare waits for its connection's gap.
  A credit's lock starts earlier and ends earlier, so it is no shorter. On 99 servers they have the best latency, for 56% more packets from clients.
- **A payment has only 0.65 to 0.8 remote prepares on twelve servers,** which bounds every such design.
- At 150,000/s both designs add 8 to 14% to the servers' messages. The fitted model turns messages into delay, which cancels most of the gain. That follows from the fit, and a real fleet may differ.
- At 40,000/s the packet gap costs 4 ms, twice what either design gains. At 150,000/s it gains 7 ms.

Follower votes win because they gain nearly as much on twelve servers for less CPU, shorten the locks of hot counters, serve all clients, and give clients no new power.
**Time them on real machines before they become a default, above all on more than twelve.** They were not run on server processes.

## What the simulator predicts

[fleet-loops.patch](../experiments/fleet-loops.patch) gives the fleet simulator several loops, the connections of release 1.1.0, paced clients and lock times. The two real runs without a packet gap
can be imitated. The run with the old gap cannot, because that code is deleted. The simulated servers run today's code in all rows.

| p50/p99 in ms, at | 40,000/s | 80,000/s | 150,000/s | A server's packets/s there |
|---|---|---|---|---|
| **Six loops, 20 client threads: real** | 19/44 | 34/71 | 62/228 | 50,000 |
| Simulated with queues only | 16/38 | 17/40 | 23/55 | 55,000 |
| With the fitted delay | 21/42 | 30/57 | 54/114 | 67,000 |
| **Two loops, 10 client threads: real** | 16/38 | 26/65 | 43/177 | 21,000 |
| Simulated with queues only | 17/39 | 19/47 | 23/70 | 27,000 |
| With the fitted delay | 21/49 | 28/59 | 40/81, in the step's first second | 28,000 |
| **Today's code, with the fitted delay** | 25/46 | | **42/95** | 17,000 |

**The guess that a saturated packet queue explains the real runs was wrong, in this model.** Waiting packets merge, so a queue that is 95% busy gave 23 ms. The real median rises almost in proportion to the
payments, whatever the packets. `--load-delay-ms` therefore delays a server's packets by 30 ms times the square of its packet utilization, most of which comes from messages.
That is a curve fitted to these same two runs, with no run held out. It names no cause, and the real generators' 91% utilization may be one.

It matches the medians within 5 ms, or 8 ms for six loops at 150,000/s, but **gives only half of the real p99 at that rate.** So today's code should commit 150,000 a second with a median near 42 ms and a p99 of 95 ms,
or about 200 ms if that error carries over. **It misses the SLO in every variant of the model:** p99 was 62 ms with queues only and slower loops, and 59 ms with a delay of 11 ms.
The model lacks stored data, the constructed cycles, and the hand-offs between the loops of a shared connection.

```sh
# After fleet-loops.patch, both designs and commit-designs-switch.patch, in that order
machines="--servers 12 --fee-accounts 64 --wallets 2000 --no-scenarios --slowdown 0.6 --max-slowdown 2 --task-micros 7 --client-slowdown 1.5
  --mean-jitter-micros 300 --added-sync-micros 850 --packet-micros 3 --message-micros 3 --load-delay-ms 30"
bin/simulate timeline $machines --loops 6 --clients 20 --paced-clients --lock-times --packets --rate 0-40000:2,40000:1,150000:1,150000:1 --designs follower
bin/simulate timeline --servers 99 --clients 30 --paced-clients --added-sync-micros 850 --lock-times --packets --no-scenarios --rate 6000:10,37500:1,37500:2 --designs client
# The first real run. The second has --loops 2 --clients 10, and no --peer-connection-per-loop.
bin/simulate timeline $machines --loops 6 --clients 20 --peer-connection-per-loop --client-connection-per-loop --max-packet-rate 1000000000 \
  --rate 0-40000:1,40000:1,40000:1,80000:1,150000:1,150000:1
```

No packet gap is `--max-packet-rate 1000000000`. The rows with queues only have `--packet-micros 8 --message-micros 5 --load-delay-ms 0`. The runs used the designs on `24b2976f`, where a relayed vote had a message type of its own.
[commit-designs-switch.patch](../experiments/commit-designs-switch.patch) adds `--designs`, and is only for measurements.

## Follower votes

1. The leader proposes a prepare as before. If the entry's commit alone determines the vote, it keeps that vote with the entry.
2. After its own sync, it sends `RelayVotes` to its preferred follower: the entry's term and index, both incarnations, and the votes. It does so only with three voters, no uncommitted membership and a deferred second follower.
3. The follower sends the votes to their coordinators once it has synced that entry, if it is still in that term, has that incarnation, and is not recovering.
4. If that follower has acknowledged the entry, the leader sends no vote. It sends one after 25 to 50 ms without a decision.

**Promise 1 is unchanged:** a vote leaves only after two of three voters have synced its prepare in the prepare's own term, which is Raft's condition for a commit. Only the server that evaluates it differs.

| Case | Why it is safe |
|---|---|
| The leader changes | Every quorum of voters has one of the two copies, so each later leader has the prepare and derives the same vote. A follower in a later term sends nothing, so it cannot have voted for a log without the entry. |
| The follower loses its disk | This was the earlier objection. Its recovery asks every member, and the leader had the entry before the follower did. So it votes again only once it has the entry. |
| A replaced follower still runs | The leader names the incarnation that it counts. If it had recorded the successor, it names that or relays nothing. If it records it later, its recovery reply includes the entry. |
| The leader loses its disk, or is replaced | If the follower had the entry before it recorded the new incarnation, its recovery reply includes it. Otherwise it refuses the old incarnation's append and relay. |
| The membership changes | The relay needs a committed membership. Every later one follows the entry in the log. |
| Fences | A fence and a prepare of one attempt exclude each other in the leader's log, as before. Only logged prepares are relayed. Refusals, declines and withdrawals come from the leader. |
| Attempts | A vote has its attempt's wait id, so the coordinator ignores a late one. A leader aborts a proposed prepare without dependencies only when that attempt can no longer commit. |
| Early release | A prepare with dependencies is never relayed: its vote and timestamp depend on their outcomes, and its leader may abort it. A writer that releases early is relayed, and its dependents still wait for its decision. |
| The client knows of a commit that the leader has not applied | The locks are held from the proposal on, and snapshot reads and scans wait for proposed writers. The feed closes timestamps in log order. |
| The decision arrives before the leader has applied the prepare | The leader keeps it until then. Without that, the locks would wait for recovery. |
| Deadlocks | The relayed vote carries the blocking notice. A proposed prepare waits for no lock, so it has no edge. |
| An accepted loss | No message passes between cluster epochs. |
| Rolling upgrade | Nothing is relayed before cluster version 3, and no stored format changes. |

**New costs.** If the preferred follower cannot reach a coordinator, or stalls after its acknowledgement, each such commit takes 25 to 50 ms longer for as long as that lasts. At any cluster size, an entry with remote
prepares costs one more message. A follower keeps at most about 4,096 votes for a shard.

## Client prepares

A locking read returns a *ticket*: a start timestamp and the lock tokens. The client divides its writes, chooses stripes from the counts that coordinators have reported, and sends each remote leader its prepare.
It sends the coordinator its plan and the usual commit. Each remote leader votes to both. The coordinator reports its own participants' votes, and the client returns once all are `Prepared`. The coordinator still decides and recovers.

| Case | Why it is safe |
|---|---|
| Promise 1 | The client succeeds only with every participant's durable vote on one attempt, which is the definition of a commit. For anything else it awaits the coordinator's reply. |
| The commit never reaches the coordinator | Only the coordinator prepares the first shard, so the attempt cannot commit. Recovery fences that shard. |
| The client's map, tokens or stripes are wrong | The coordinator prepares only if it gets the same participants, tokens, division of writes and `holdsAllLocks`, and its own leases cover the stripes. Otherwise it withdraws the attempt with a fence on every participant, and makes an ordinary one. |
| Leader changes, lost or late prepares | The coordinator sends the same prepare after a redirect or 100 ms. Shards already answer a repeat with the same vote, and refuse one after a fence. |
| Attempts | The ticket's timestamp is unique, is used once, and follows every read. Planned prepares have their own wait ids, and a vote that overtakes the commit is kept. |
| Early release | A shard votes only after the dependencies commit, as before. If the client wrongly claims all locks, the withdrawal aborts the transaction and its dependents. |
| Deadlocks | A client's prepare waits for a lock only until its withdrawal, like today's prepares with adds. |
| Rolling upgrade | Tickets need cluster version 3. Older clients skip them. |

**Open:** a ticket is not authenticated, and the coordinator does not see the writes that a shard got. A faulty client with write permission could apply its own transaction partly, or reuse another's start timestamp and so
corrupt that one's recovery. Its prepares also bypass `PrepareLimit`. Both would have to be solved first.

## Other options

| Option | Result |
|---|---|
| The leader always votes too | 12 servers at 40,000/s, with a delay of 11 ms: p50 21.4 against 21.1, for 0.7 more messages. 99 servers before the fee accounts were striped: 25.2 against 23.9, for 1.6 more packets. |
| The client plans no commit whose counter has stripes on only some shards | The first form. On 99 servers it gained almost nothing while the fee accounts were in that state. The client now chooses the stripe. |
| A message type for relayed votes | 89 cases of existing tests failed, since they drop `Voted` to hold a commit. With a field in `Voted`, they pass unchanged. |
| The coordinator counts the leader's and the follower's syncs itself | Not built. It saves the relay's wait for the packet gap, but puts terms and incarnations into the coordinator. |
| An outbox | Not built. It changes promise 1. |

## State of the tests

All were written and run by the designs' author. No existing test was changed.

| | Follower votes | Client prepares |
|---|---|---|
| New scripted tests | 9 pass. Removing the wait for either sync, the incarnation check or the kept decision each fails one. | 5 pass. None was seen to fail. |
| Existing tests | 347 cases of twelve classes in `sim.commit`, and `SchemaTest`, pass. | Not run |
| Fault seeds | 60 pass, of which 41 relayed votes: 12 each from -40, 500,000, 750,000, 2×10^11 and 5×10^11. With the earlier message type, 20 each from -20, 1, 250,000 and 10^12 passed. | Not run. The seeds' main workload does not use the Java client. |
| Not run for either | The whole suite, Error Prone and NullAway, process tests, a real rolling upgrade, the deadlock oracle, faults in the fleet simulator, and a model check | |

No test covers a replaced follower that still runs, or a relay during a membership change, except by the seeds' chance. The patches change no page of `docs/`.
The existing tests of the fleet simulator were not run with its patch.
