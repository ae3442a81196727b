# The shared log

## Problem

A server has tens of Raft groups. Preliminary studies put a write and `fdatasync` at 105 to 150 µs of
CPU, so groups must share syncs. Recovery is where logs lose data, so the simulator must run the real code.

## Decisions

- **Logic in core, over `LogFiles`.** Writing and syncing are separate calls, so a simulated crash falls between them.
- **One unsynced frame at a time.** An invalid frame with a valid successor is then damage, not a torn
  write. Damage to the last frame cannot be told apart; the sync counter covers it.
- **Quarantine log and store together.** Keeping a damaged log's valid prefix would save a rebuild, but
  pair a new store with old tombstones and terms. An empty disk is a case that replication must handle anyway.
- **Relocation.** One group without a quorum would pin the oldest segment and fill the disk for all
  others. Its unreleased entries are rewritten in one frame.
- **A continuity id, not a boolean.** "This disk is current" is unsound: start on an old disk, sync
  once, get killed before every replica has recorded that it must recover, and the next start has proof.
  The first fix re-armed the counter only after every loop confirmed. A random epoch, which replicas store
  when they finish recovery, needs no such handshake and replaced it.
- **The counter is named after the server.** Named after the log, it would accept the original disk
  after the server had run, and voted, on an empty one.

## Direct I/O: not adopted

A single-threaded Java loop, 800 appends to a preallocated ext4 file, three alternating runs on a busy
32-core VM. Thread CPU µs per synced append:

| | 600 bytes | 40,000 bytes |
|---|---|---|
| write, `fdatasync` (chosen) | 72, 50, 93 | 76, 64, 70 |
| `O_DIRECT`, `fdatasync` | 48, 47, 65 | 53, 50, 52 |
| `O_DIRECT` and `O_DSYNC` | 53, 47, 63 | 49, 77, 52 |

That is about 20 µs a sync, or 2% of a core at the cap of 1,000 syncs a second. It would send catch-up
reads to the disk and exclude file systems without `O_DIRECT`. The cap itself comes from arithmetic:
these syncs take 150 µs, so an uncapped thread would use half a core. Other caps were not measured.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Crash test against a model | Records and frames share a checksum layout. A stale record in a recycled file, exactly at the log's end, passed as a frame of an unknown version and stopped recovery. | Such bytes end the log. The identity file decides the version. |
| Segment fuzzing | A deleted first segment looked like normal compaction. Unreleased entries were lost while the disk still counted as current. | Summaries carry the released index, and recovery checks it. |
| Review | RocksDB opens an older state of itself without an error, although the log has released the entries in between. | The durable sequence number is recorded outside RocksDB first. |
| Simulation seed 3892 | A read looked up positions, relocation then deleted that segment, and a retained entry was reported missing. | The read repeats its lookup. |
| All three disks filled under 3,000 payments/s | A server ran out of heap in both runs; the audits passed. Every refused prepare logged a fence, and clients retried up to 186,000 times a second. 600,000 fences used up the preallocated log, and resent prepares then queued without bound. | Coordinators refuse before they send a prepare, and client backoff grows with the outage. The same run then kept 75 MB of heap and served reads; retries still reached 70,000 a second. |
| `FullDiskTest` on ext4 | RocksDB never resumed. A failed flush was retried every 200 ms; each retry queues a request, RocksDB discards one a second, and it resumes only with an empty queue. The cluster runs had missed this. | Retry every 5 s. As a guard, not yet triggered by any test, a store that stays stopped for 2 minutes with free space stops the server. |
| `FullDiskTest`, in 2 of 48 runs on a busy machine | The store never resumed if the disk filled during a write stall. The stalled writer held RocksDB's write queue and waited for the recovery, whose flush waited for that queue. The 2-minute guard runs on the writer's thread, so it never fired. With 3 MiB left for the first flush, 8 of 8 runs hung. | Writes use `no_slowdown`, and the writer waits outside RocksDB: 32 of 32 runs pass. |
