# Many pending reads blocked the servers

A model tester started 90,000 single reads of locked keys in one transaction. Other clients' commands took up to 8 s.

**Cause.** The coordinator, the detector and the shard search a transaction's calls and waits linearly, for every message.

**Fix.** The coordinator runs 256 requests of a transaction at a time, and queues the others. That bounds all of those searches, for clients of any
release. The deadlock detector sees the queued requests as intents.

**Cost.** One round trip to the shards for each 256 reads.

**Test.** `PendingCallsTest.manyPendingReadsRunAFewAtATimeAndAllGetAReply`.

## The intents of the queued reads

The script then failed once in a full run of all scripts, with a `SET` of 2.1 s. On two CPUs it failed in 8 of 10 runs.

**Cause.** In a profile of the three servers, about two thirds of the loops' time went to the 90,000 intents. Each was a waiter, which its shard
visited every 200 ms, and listing them allocated several streams for each read. The client then gave up on the silent coordinator, and each
abandoned attempt added as many.

**Fix.** Locks with the same holders give a wait the same edges, so a shard keeps an intent only for the first. A lock has the sum of its holders' hashes,
which makes that a constant-time test. An intent that exists stays while it conflicts, so its edges keep their names. The change only omits waiters, so it
cannot cause a false `DEADLOCK`. If an omitted lock gets another holder, the next renewal adds it, as for a lock that was free.

| The longest `SET`, in alternating runs on two CPUs of a busy machine | s |
|---|---|
| Before | 0.66, 1.59, 2.08, 2.15, 2.29, 2.35, 2.39, 2.79, 2.81, 3.23 |
| After | 0.35, 0.39, 0.39, 0.41, 0.41, 0.42, 0.47, 0.48, 0.49, 1.29 |

The slow run was not profiled. In two others, the longest delay followed the holder's own 90,000 locks, before the first announcement.

**The same mistake elsewhere.** A blocked commit of 90,000 writes is queued for every key. The contention report and the search for convoys visited all of them in each tick of
25 ms, which saturated the loops for the whole wait. Both now wait a millisecond for each 100 contended locks, so nothing changes below 2,500.
That cut the loops' samples from 1,726 to 650. Queueing such a commit still stops a cold server once: for 0.75 s with the whole cluster on four CPUs, and 3 s on two.

**Tests.** `LargeWaitTest`; checks/bugs/client/pending-reads-block-loops.py.

## Many transactions with parallel reads

A model tester then started 250 parallel reads in each of 600 transactions, behind one holder. Coordinators stopped replying, and the holder lost its locks. That was worse than
before, because the pair limit no longer shed them after one late period.

**Cause.** The limit of 256 was for one transaction, so 150,000 calls were queued, checked in every tick, and reported. One report listed a transaction's calls once for each of them.

**Failed fix.** A transaction always ran 8 requests, and a loop 2,048 further ones. The longest `SET` fell from 2.3 s to between 0.3 and 0.5 s.
But each completed read retracts the intents of those that are queued, so a model tester's cycle through one lasted over 4 s on 50 ms links. The limit was removed.
Only the repetition in reports is fixed. A limit would need intents that survive the completion of other reads.

**Fix.** There is no new limit. A profile showed five causes.

| Cause | Change |
|---|---|
| Each call searched the lists of its transaction's calls, waits, waiters and holds. On one server, the search for a hold was 57% of the loop's samples. | Each list has an index. Those of locks are built only once a search is long. |
| Each read was a pair of its own, so the pair limit refused the readers, and their retries returned | Over 8 calls of a transaction on a shard count as one wait. A reorder then applies to all of them. |
| The coordinator checked 150,000 calls in every tick | The interval grows with the calls, to 200 ms. |
| The client's ping waited behind its own requests, and the release answered all reads in one turn. The client then repeated them on another server. | The server reports progress as for a large upload, and a shard answers 4,096 granted calls a turn. |
| The leader lost an election, or placement transferred the shard | See [long turns](long-turns.md). |

The merged wait only omits waiters, so it cannot cause a false `DEADLOCK`. It could hide a cycle while a stale copy of an answered read represents it, which the next owner check releases.

The longest `SET` fell from 2.5 s to 0.6 s with the first three changes, in one run each. The holder still lost its locks, or the client its server, in four of four runs on CPUs that
a build or test run shared. With all five, the script held there.

**Cost.** Each transaction has three more small maps, which was not measured. The pair limit no longer sheds these readers, so they can reach the memory budget: with a heap of 1 GiB, up to a third of the 600 ended with `OVERLOADED`.

**Tests.** `LargeWaitTest`, `LockTableInvariantTest`, `BinaryPortTest`; `queued-reads-block-loops.py` and `queued-read-hides-cycle.py` in `checks/bugs/client`.
