# Audit of collections and queues

Twelve scripts had ended in `OutOfMemoryError`, through nearly as many structures. A model therefore listed every field of a map, set, list or queue type in
the core, the server and the transport, with the statements that add to it, remove from it, limit it or charge it. It read a class in full where those
showed no bound. Arrays, closures, timers, Netty's buffers and RocksDB were not covered. "Charged" means to the [memory budget](../decisions/memory-budget.md).

## Fixed

| Structure | Before | Now | Test in `RetainedMemoryTest` |
|---|---|---|---|
| Fences | 33 s of refusals, uncharged, on every replica | Charged. Above an eighth of a replica's share of the budget, its leader drops those older than 1 to 2 s. | `fencesAreChargedOnFollowers*`: all 400,000 were kept |
| Snapshot reads that wait for a quorum, a ceiling, a writer, the disk or history | Counts of up to 20,000 a shard, or none; each resend added a copy | Charged until the answer, and refused while memory is short. Resent copies are dropped. | `readsThatWaitForAWriter*`: 433 MB with a budget of 134 MB; `resentCopiesOfAWaitingRead*` |
| Unstored feed entries | Only by the dirty versions, which can be a third of their size | The replica stops applying above an eighth of its share, or 1 MiB | `followerWithAStalledStore*` |
| Calls deferred by a split | 50,000 of any size | Charged, and refused while memory is short | Not reproduced |
| Messages deferred by a transfer | 16 MiB a shard, without conditions and objects | Charged in full | Not reproduced |
| Checkpoint requests | One for each bulk write during a stall | A set | Not reproduced |
| A follower's prepares | Uncharged | Charged from 5 s on. Sooner, a large transaction's own would refuse its other shards. | `LongLivedMemoryTest`: 20 MB in doubt had no charge |
| Congested and upgraded keys | 8 MiB each on every shard, for 30 s | 512 KiB each. Further keys get no permits. | `MarkedKeyBytesTest` |
| Stripe hints | 25 MB on every loop | An eighth of the budget on all loops together | `LongLivedMemoryTest` |

Refusing commits cannot bound fences, because a refusal is a fence. Raising the minimum start timestamp does, and is always safe.
**Cost:** during such a storm, a prepare that is over a second late gets `UNAVAILABLE`. With the feed on, bulk writes cause more checkpoints.

## Bounded

| Bound | Structures |
|---|---|
| Charged | Transactions with their requests, calls, held locks, stripes and bulk or start queue entries; shard transactions with their locks, waiters, permits, early releases and locked expiring keys; pins; Raft log caches; snapshot chunks; spools; loop batches; peer queues; client frames; RESP input, blocks, jobs and replies; token steps |
| Bytes | Version cache and dirty versions (`--cache-mb`); append windows (8 MiB a follower); token outcomes (8 MiB); scan positions; contention history; expiry history (1 MiB or 5 s); sweeps; scan and feed pages; the store's write buffer; recent deadlocks |
| Count, of small items | Unapplied fences (10,000); unresolved queries (10,000); lock confirmations (20,000); feed waiters and reads, leader searches, withdrawn waits, aborted dependents and unconfirmed rollbacks (4,096 each); restripes, suspect keys and messages that await the clock (1,024 each); labels and feed leases (64 each); retained snapshots (16); log positions (4 million); empty ranges (2,048) |
| The cluster's size | Placement tables, routers, peer links, replica tables, tombstones, recovery polls, elections, vote queries, reports |
| A lifetime of seconds, and the probe budget | Shortcuts, dense components, intents, validations |
| One checkpoint, snapshot window or sync for each replica | The queues of the storage threads |

## Bounded only loosely

None of these was made to exhaust a heap, and none is charged. A charge only refuses transactions, which frees none of them in time.

| Structure | Bound |
|---|---|
| Commit outcomes | 24 to 28 bytes for each commit of the last 17 to 33 s, and longer for an unresponsive participant. That is 92 MB at 100,000 commits a second, so a charge would refuse ordinary load. |
| Sampled hot keys | 512 keys a shard, and a 31st of one second's lock requests |
| The relocation of a group's entries | 128 MiB, and a frame buffer of up to twice that, during one write |
| Idle connections | 20,000 a port. One RESP connection without TLS takes 5.4 KB, by a class histogram with 5,000 of them. |

## Leads from reading

| Lead | Result |
|---|---|
| A stop cancels a range's compaction | [Reproduced and fixed](../bugs/interrupted-reclaim.md) |
| A stalled writer is withdrawn | [Reproduced and fixed](../bugs/withdrawn-stalled-writer.md) |
| An idle dependent gets `UNAVAILABLE` | [Reproduced and fixed](../bugs/idle-dependent-error-code.md) |
| A move times out after 30 minutes | Not tried. A repair is planned again with the same learner, which keeps its snapshot. |
| A write stop that no compaction ends blocks SIGTERM | Not tried. It needs a disk with space for flushes but not for compactions. |
| A leader with two full followers keeps proposing | Not tried again. Its entries are charged. |
| Any write error counts as a full disk within the reserve | Not tried. The write is repeated and never acknowledged. |
| A restarted follower of an idle shard frees no expired keys | Not tried. The next write after 5 s ends it. |
| A commit's attempts each have a lock timeout | Not tried. At most 48 are withdrawn for a blocked add, each after a shorter wait. |
