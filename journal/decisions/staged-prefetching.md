# Prefetching a batch's transactions takes 30% from the loops; calling a local shard directly takes nothing

## Problem

[Six leading loops](../measurements/three-server-profile.md) spent 30.5 µs of user time on a payment, and no method took 3% of it. The goal was 12 µs less, and 2 KB of
allocation instead of 9. The plan was to call a shard on the coordinator's loop without messages, and to keep each lock in its key's entry of the value table.

**The goal is missed: the loops take about 7.5 µs less, and allocate 0.5 KB more.** Neither part of the plan was built, because experiments bounded both below their cost.

## What the time was

Many of the profile's largest entries were getters: `WriteList.size`, `TxnId.hashCode`, `WaitList.findIndex` and `IdTable.findObject`. Each is the first access to an object from
an earlier step of the transaction. A chain of dependent loads on the same virtual machine, an AMD EPYC with 1 MiB of L2 for each core, explains them:

| Working set | 256 KiB | 768 KiB | 2 MiB | 8 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|---|---|
| ns a load | 6 | 15 | 17 | 155 | 168 | 215 |

So the shared L3 holds little for one thread. A payment passes an estimated 12 KB through the cache, and its steps are a hundred payments apart. Each step therefore finds
the transaction, its locks and its writes in DRAM, and follows their references one miss at a time. Even a table of 8 KiB that each payment consults once is mostly not in the cache.

## Design

A loop already prefetched the value table's entries for each group of 32 messages. Now each kind of batch first loads everything that it will access:

| Batch | Loads | Class |
|---|---|---|
| 32 requests of a connection, decoded ahead | Their transactions and stripe hints | `ClientSession.prefetchRequests` |
| 32 messages, for the coordinator | Transactions, calls and commits | `Coordinator.prefetchMessages` |
| 32 messages, for shards | Transactions, holds, locks, the lock index, prepared writes, entries and the store's filter | `ShardPrefetcher` |
| A log entry | The same on a leader; prepared writes and entries on a follower | `ShardPrefetcher` |

Java has no prefetch instruction, and a load that misses blocks retirement. Misses overlap only within the reorder buffer, so each pass is a short loop that follows one more reference.
A pass changes no state, and so no guarantee depends on it. The simulator runs the passes too, which would show an exception in them. Their cost does not depend on the number of servers.
A loop that leads many shards gains less, because its lock indexes are prefetched in shorter runs.

The structures changed so that a step needs fewer lines and instructions:

| Before | Now |
|---|---|
| [Flat records](flat-locks.md) in `LockSlots`, `HoldSlots` and `RecordPool`, and a `Lock` object as a view | One `Lock` and one `Hold` object, which are allocated next to their transaction |
| `TransactionIndex`, and a `LinkedHashMap` of prepared transactions | One `TransactionMap`, linked through the transactions, in which consecutive ids share lines |
| A cursor that parsed each write in each of seven passes | An index of keys; values and deltas are parsed on demand |
| A copy of the writes for their stripes, and another for each shard | A copy of the index |
| A lookup in the stripe planner for each credit, and a fixed share of sampled hot keys | One credit in seven counts for seven. Hot keys are sampled less after 512 samples in a second. |
| A fixed 2 KiB filter in each `FilteredKeyMap` | `HashFilter`, which grows with its map, and also guards the coordinator's hints |
| Tests of interfaces to dispatch each message | Tests of the five frequent classes first |

## Each change's own gain

[LoopBench.java](../experiments/LoopBench.java) runs three leading loops in one thread, with the clients' and the log's codec, but without sockets, Raft or a store. Each coordinates, leads one shard and
follows another. Several commits take turns in one process, every 3,072 transactions. A cell is the mean of the fastest nine tenths of the last third of the blocks, in µs a payment, with `-Ddelay=5`.

**Everything here ran on a machine with a load average of 35 to 130 on 32 vCPUs. Nothing was timed on an idle one.** Load multiplies the times: the first row took 10.7 µs at a load of 6, with the default delay.
Compare only within a column. Differences below 3% are noise; an unchanged follower differed by that much between two variants.

| Step, each including the earlier ones | Run 1 | Run 2 | Run 3 | Run 4 | Bytes | Own gain |
|---|---|---|---|---|---|---|
| Before | 23.96 | | | 25.04 | 4,980 | |
| The index of keys in `WriteList` | 23.35 | | | | 5,020 | 3%; 4% in another run |
| **Prefetching of transactions, locks, hints, the filter and ring tails** | 20.96 | | | | 5,540 | **10%**, twice |
| **Locks as objects** | 19.63 | | | | 6,090 | **6%** |
| Routing and dividing without copies | 19.44 | | | | 5,760 | 1%; 4% in another run |
| Sampled credits and hot keys | 19.19 | | | | 5,750 | 1% |
| `TransactionMap`, and dispatch by class | 17.94 | 19.86 | | | 5,780 | 7%; 3% in another run |
| **Shorter passes** in the prefetcher and the evictor, and the hints' filter | | 18.16 | | 17.17 | 5,480 | **9%** |
| Hints of `execute`; only the counters of an undecided prepare | | | 16.46 | 17.17 | 5,480 | None for `payments` |
| One pass over the lock index and the planner's filter | | | 15.81 | | 5,540 | 4%, in one run |

The first and the last version in one run each, of which the last also has others' changes of those 40 minutes:

| Load | Before | Now | Bytes |
|---|---|---|---|
| `payments` | 22.26 | 16.03 | 5,000 and 5,530 |
| The same through `execute` | 21.21 | 15.92 | 5,970 and 6,890 |
| Records with a TTL | 20.62 | 14.28 | 5,070 and 5,590 |
| Commits of 1,000 puts, for each key; without the last step | 2.58 | 2.19 | 355 and 633 |
| Only `Get`; without the last step | 2.46 | 2.41 | 1,840 and 1,950 |

Real servers agree. Two standalone servers ran at the same time, each with one loop, two shards and 500 closed-loop clients on two CPUs: `d69fb11e`, and that commit without these changes.
The cells are consecutive periods of 10 s after 95 s, and the CPU sets were exchanged after the third. The runs were not audited.

| | Loop's user time, µs a payment | Payments a second |
|---|---|---|
| Without | 23.8, 23.0, 25.4, 24.2, 21.4, 22.3 | 25,200 to 28,000 |
| With | 17.1, 16.8, 16.8, 15.1, 14.5, 15.1 | 30,700 to 39,400 |

## Options that lost

| Option | Result, µs | Conclusion |
|---|---|---|
| [A local locking read and its grant as direct calls](../experiments/direct-local-calls.patch), with the keys prefetched for the group of requests | 17.91 against 17.17 | The objects of a message that is delivered in the same turn are in the cache, so the queue costs almost nothing. The experiment kept the call's records. By the profile, omitting those too could save 0.2 µs. |
| [No lookup or prefetch at the prepare for a key that was read](../experiments/lock-and-lookup-ablation.patch), which is unsafe | 21.71 against 21.74 | Keeping the entry's position from the read to the prepare cannot gain anything there. |
| That, and no exclusive locks at all, which is wrong | 19.82 against 21.74 | 9% bounds what a lock in the value table's entry could save for those keys. It would still need an owner, a release and a way to wait. |
| [Short-lived cursors and views](../experiments/young-cursors.patch), which avoid G1's fence | 17.27 against 17.35 | The fences are not the cost. |
| That, with groups of 64, and 4 KiB of each ring's tail | 17.47 against 17.35 | |
| [Fewer reviews of settled striped counters](../experiments/settled-counter-reviews.patch) | 16.07 against 15.81 | |

JVM options ran in separate processes, which took turns on one CPU:

| Option | Against the launcher's options | Compilation |
|---|---|---|
| `-XX:AllocatePrefetchInstr=3 -XX:AllocatePrefetchDistance=512` | 18.56 against 18.65 | |
| No unrolling, vectorization, range-check elimination or safepoints in counted loops | 18.12 against 18.65 | |
| The default inlining limits | 17.46 against 18.65 | 67 s against 28 s, so they stay lowered |
| `-XX:+UseParallelGC` | 17.83 against 19.72, but 16.12 against 15.37 in the fastest tenth | |

## What remains

| Share of the benchmark's time | |
|---|---|
| The prefetching passes, which are now most of the misses | 29% |
| Applying on the leader and one follower, with eviction | 15% |
| The shard's calls, votes and releases | 25% |
| The coordinator | 18% |
| Codec, ticks, snapshot reads and dispatch | 13% |

No item within these exceeds 4%. The largest untried step is fewer commits on two shards: the earlier test of more stripes ran below saturation, where a loop spends what it saves.

## Wrong guesses

- **That prefetching alone would halve the time.** It gained 10% at first. The first passes had branches and reference stores between their loads, and cost most of what they saved.
- **That flat records suit locks.** Each field access checked two array bounds, and a record straddled three lines that no other part of the transaction shared.
- **That code leaves the cache between turns.** Turns of 8, 32 and 96 payments cost 19.3, 19.8 and 21.4 µs. Rare paths do pay: a `Get` costs 2.3 µs alone, and about three times that among payments.

## A mistake

The evictor's first version in passes computed the ring's next head before it copied the entries that it kept. Those copies can move the tail to a new segment, and leave the head in a gap.
`ValueTableModelTest` found it before it was merged.
