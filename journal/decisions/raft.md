# Our own Raft core

## Problem

A server hosts many groups on a few loops and one log, and the whole cluster must run from a seed.
Locks are held across a commit, so every extra round trip lowers a hot key's throughput.

## Options

Figures are from preliminary studies: three JVMs on two cores each, 24 groups, 200-byte entries.

| Option | Peak entries/s | CPU µs/entry | Threads | Obstacle |
|---|---|---|---|---|
| Ratis 3.3.1 | 21,000 | 269 | 227 | Threads and a log per group; cannot be simulated |
| SOFAJRaft 1.4.1 | 223,000 | 27 | 381 | Threads per group; cannot be simulated |
| MicroRaft 0.9 | 916,000 | 2.9 | 18 | No pipelining, snapshots on the heap, slow catch-up |
| Bare replication, no elections | 2,169,000 | 1.2 | 18 | A floor, not an option |

With a 50 ms round trip, MicroRaft committed in 70 ms at p50 and 102 ms at p99, against 50 and 51
with pipelining. No library detects an old disk. We wrote our own for fit, not for throughput. The
risk is correctness, so the libraries' safety bugs became named tests in `io.probekv.sim.raft`.
Two kinds have no test there: a leaked node lock, which has no counterpart, and running on after a
failed fsync, which belongs to the storage layer.

## Decisions

- **Timeouts count ticks, not the clock.** After a local pause, the clock would say that every peer
  has been silent.
- **One sequence number per replica** orders all its requests. It confirms reads, outdates stale
  rejections and voids a lost disk's acknowledgements, in place of three mechanisms.
- **Snapshots are written in place.** Staging would need twice the space and a second copy. The
  cost is a time without state, so the replica keeps its log and still votes by it. Otherwise one
  leader failure during a snapshot would stop the group.
- **Ranges are claimed in one object per server.** A lagging parent and its child share store keys
  and can be on different loops. Asking each loop by message races with a fork's hand-over.
- **A removed server is never sent its removal entry.** Its longer log would refuse the remaining
  voters, while it may not campaign itself.
- **A pre-candidate yields once** to a better log or a lower id. Yielding every time would let a
  candidate that receives nothing block the others.

## Election jitter

Simulated time from killing the leader to the next commit, 1,000 seeds each, base timeout 450 ms:

| Jitter | 1 ms one way: p50 / p99 / max ms | 50 ms one way | Extra terms |
|---|---|---|---|
| 300 ms | 510 / 703 / 734 | 1,132 / 1,331 / 1,397 | 0 |
| **150 ms** | 467 / 577 / 590 | 1,099 / 1,224 / 1,247 | 0 |
| 75 ms | 443 / 514 / 530 | 1,077 / 1,157 / 1,177 | 0 |

A payment touches several shards, so the slowest election counts. We chose 150 ms, because jitter is
the only tie-break once a first election has failed, and 75 ms is just three ticks.

## Bugs found

- **A log read raced with relocation.** 14 of the first 8,800 replication-only seeds stopped a
  server with "the log lacks unapplied entry". The shared log had moved the entries between locating
  and reading them. It now repeats the read, and the seeds are tests.
- **Leader balancing aborted snapshots.** On real processes on an overloaded machine, a wiped server
  rebuilt four shards in about 16 s and the other two in 31 s. Those two had changed leader
  meanwhile. A healthy leader now refuses a transfer while it sends a snapshot.
- **A recovering follower satisfied check-quorum** (found by reading). A leader that could commit
  nothing kept accepting proposals. It now steps down.
- **A throttled snapshot could repeat for ever** if the log wrapped during each attempt (found by
  reading, not reproduced). Each repetition now doubles the rate, up to 8 times.
