# A backlog is bounded where it arises, and no work grows with it

## Problem

On 400 servers, leaders of hot counters made turns of up to 43 s, and their followers then did the same; see [the bug](../bugs/hot-shard-stall.md). A review of the code proposed four rules.
Each was built and measured in the simulated fleet, which now charges 0.3 µs for each transaction that an iteration visits (`TransactionMap.takeVisitCount`). A task costs 18 µs there.

Every scenario is `bin/simulate timeline --fee-accounts 1 --no-stripes --max-slowdown 1 --no-scenarios --wallets 4000 --shares settlement=0,refund=0 --hot-replicas --messages`, with seed 1, and 6,000 payments a second, which is about 60% of the hot leader's capacity:

| Scenario | Options |
|---|---|
| Stall | `--servers 12 --rate 6000:38 --fault 3=STALL_HOT_SYNCS`: the syncs of the fee shard's followers take 20 s |
| Slow 12, Slow 400 | `--servers N --rate 6000:23 --fault 3=SLOW_HOT_LOOPS,13=RESTORE_LOOPS`: the loops of its three servers are 20 times slower for 10 s |

## What each rule gains

Each row adds one change to those above it, in the order in which they were built. A cell has the peak of one shard's transactions, sampled each second; the vote queries, in thousands; and the payments that committed within the run, in thousands.
228,000 and 138,000 were offered. The simulator has no polls, so the changes to them are measured only on real loops, below.

| | Stall | Slow 12 | Slow 400 |
|---|---|---|---|
| Before | 46,772; 1,250; 34. No recovery | 31,517; 369; 26. No recovery | 17,702; 426; 35. No recovery |
| Ticks visit no backlog | 47,568; 1,066; 35. No recovery | 13,480; 116; 25. No recovery | 37,581; 832; 67 |
| Answers pace the queries | 20,766; 140; 197 | 17,585; 88; 25. No recovery | 37,124; 612; 35. No recovery |
| The leader bounds its backlog | 2,739; 40; 166 | 4,466; 43; 26. No recovery | 13,992; 192; 81 |
| A long turn drops messages | 2,739; 40; 166 | 2,403; 40; 109 | 5,444; 140; 103 |
| The later corrections (kept) | 2,739; 40; 150 | 2,452; 63; 106 | 5,858; 135; 102 |

**The wrong guess was that the ticks' visits were the main cause.** Removing them alone ends no stall, because the queries then take their place. Pacing those ends Stall, and only a bound on a turn's time ends Slow.

While the loops are slow, the peak is 2,452 with 12 coordinators and 2,262 with 400. The 5,858 comes afterwards, while clients retry their backlog. With only the leader's loop slowed, the shard elects another within a second.
The peak, sampled every 100 ms, is then that failover's burst: 5,443 and 4,994, and 4,853 and 4,985 before.

## 1. A turn is bounded

| Change | Evidence on a real loop (`BoundedTurnTest`) |
|---|---|
| A poll queues the due timers, which run once, after the turn's messages. The two large ticks schedule their successors last. | A tick that outlasts its period ran after every poll, and now runs once. |
| A turn stops polling once it has read 2 MiB, RESP input included. A poll's duration delays the next. | Each poll read at least 1 KiB more from every socket. |
| A turn takes 16 MiB of messages, by their cost, from other loops. | It took all, up to half of the memory budget. |
| After 200 ms of work on messages a turn drops queries, and after 400 ms new calls and detector messages (`DropPolicy.shouldShed`). | The table above |

The last row was not in the review. A budget of bytes bounds no time: 2 MiB are 30,000 messages, and 10 s on a loop that is 20 times slower. Turns grew by the overload factor each time, and most of their input was
permit requests, intents and queries, each with its own sender's limit. One rule at the receiver covers all of them, and any future kind. A pause is no overload, so one step between two readings counts as 50 ms at most.

| Not built | Reason |
|---|---|
| A budget of bytes that shrinks with the turn's duration | It leaves the backlog in TCP, where replication waits behind it while ticks count. `TCP_USER_TIMEOUT` also ends a connection whose window stays closed for 3 s. Dropping keeps every socket read in every turn. |
| Queueing RESP commands instead of running them in the read | It changes the dating of idempotent commands. Their time and bytes are charged instead. |
| Charging the queued messages to the memory budget | An estimate for each message on the fast path, for at most 4 MiB of input. |

In Slow 12 some turns still took 1 to 3.5 s. They had up to 7,000 client requests and local messages, which the simulated loop does not limit, and 13,000 dropped messages to decode.

## 2. No tick visits a backlog

With 4,000 waiting prepares, a leader visited 660,000 in 2 s, and now visits fewer than 48,000 (`PrepareBacklogTest`).

| Was | Is |
|---|---|
| Detaching and charging old prepares, at each tick | Two cursors, which pass each prepare once |
| The search for a prepare with a TTL | A counter |
| The resolved timestamp, for each page of the feed | It stops at the first later prepare, unless a restored one is out of order |
| The commit count and a lock's first blocker copied all holders; a probe scanned the map | Direct reads |
| Each new leader of a shard made a coordinator check all of its transactions | One check in a turn, and none beyond 1,000 transactions, which await the periodic one |
| Queued prepares, stalled writers, intents, silent owners and a transfer's drain | They still iterate, but at 100 items a millisecond at most (`Interval`). The grant scheduler had that rule for itself. |

**Still linear in the backlog:** the owner checks every 250 ms, which must report every waiter; stalled holds every 200 ms; a checkpoint; an election; a split's drain; and a snapshot read of a hot counter. The next rule bounds their prepares.
`MAX_TICKS_PER_CHECK` stays, since a cursor would delay each transaction's check by as much.

## 3. The receiver bounds its backlog

A refusal of a prepare must be logged, so a leader whose log stalls cannot refuse. It therefore tells the coordinator, in an ignorable field of `ShardLocation`, and the coordinator holds back commits as it does for a silent shard.
The probe that ends this is a `FindLeader`, so no prepare is needed to learn it. `PrepareLimit` no longer ends after 750 ms without a report while a prepare is pending or held back.
The loop's limit of 65,536 is the last resort, and no scenario reaches it. A limit for the loop replaces that of 1,000 in doubt for each pair of shards.

| Tried or considered | Result |
|---|---|
| The coordinator infers a stall from a missing vote | Not built. A dependent prepare, a large one and a lost message look the same. |
| Votes report overload from half of the limit | Built and removed. No scenario reached it, and it throttles a healthy loop on long links. |
| A limit of 32,768 | It refused the 40,000 prepares of `HotCounterTest`, which is a supported load. |
| A prepare limit below one, by random admission or a pause | Not built. Beyond 512 loops it would refuse commits to idle shards after one slow report, and the leader's notice already bounds the sum. |

**Cost.** Commits to a shard whose log has stalled for 2.5 s fail with `OVERLOADED`. With only the first two changes, clients retried through Stall, and just 3,900 payments failed instead of 75,000. But their median latency was 20 s, and failures went on for the remaining 15 s of the run.

At 1,000 servers a backlogged shard gets one prepare from each coordinating loop, and then probes that back off to one in 5 s from each.

## 4. Answers pace repetition

`VoteQueries` keeps each query until its vote is known, with a window for each participant. The participant answers again by itself when the transaction votes or ends. A query that was answered without a vote is therefore repeated only by probes, after a leader change, or two for each vote that arrives.
The first version caused [two regressions](../bugs/paced-recovery-left-locks.md).
For 800 transactions whose votes were pending for 20 s, it sent 27,275 queries, and now fewer than 2,400. A participant keeps one listener for each sender, and sends no empty answer after a vote.
This replaces `CHECKS_PER_QUERY`, `ANSWER_LIFETIME_MS`, both limits on listeners, and the queries for all orphans every 50 ms. Queries about queued prepares back off for old prepares, which removed 60% of them in Slow 12.

| Tried or considered | Result |
|---|---|
| The window shrinks at each probe, and a query is lost after 250 ms | With answers every 500 ms it resolved 37 transactions a second. A query is now lost only when a later one is answered. |
| One permit request a round to a silent pool | Built and removed: 101,000 requests instead of 109,000. |
| The repair budget counts messages | Not built. Its exhaustion omits deadlock probes, so queries would displace those. |

## The clients' backlog

With all four rules, the real cluster committed at its peak right after the stall, but failed payments for 20 s more, and 7.5% from 15 s on. Most shards of the three servers had been without a leader, and clients retry such calls for 30 s.
Each left a retry credit at once. During the stall those credits let as many refused calls join the backlog, and they had expired when it returned.

| A delayed call leaves its credit | Failed from 15 s after the stall | The power loss of a hot leader (simulated, two seeds) |
|---|---|---|
| At once, as before | 7.5%, 7.6% | No failure |
| At once, and again when it commits | 6.4%, in a run that also failed payments before the stall | |
| When it commits | 0% | 0 and 106 failures |
| At once in an outage's first 3 s, and otherwise when it commits (kept) | 0 to 0.3% in eight runs | |

A call that a credit has delayed leaves one too, when it commits, so the number of delayed calls never grows through credits. The cost is that more calls fail during a long outage, instead of after it.
