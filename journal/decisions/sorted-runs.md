# Sorted runs halve the store's CPU time, and still miss 9 µs a payment

## Problem

Each replica inserted every key into RocksDB's memtable, flushed it, and compacted by levels. That took 15 µs a payment over three replicas
with 8 million records, and rose with the data. At 240,000 payments a second a replica gains 72 million records in five minutes.
A prototype with ingested files of 128 MiB and universal compaction took 1.7 to 2.3 µs a replica, against 4.3 to 5.9.

## Design, and the options that were not built

The store copies each checkpoint into a ring outside the heap, sorts it there, and shows it to readers at once. About half of the ring then
becomes one ingested file. `Store`'s contract is unchanged, so neither the shards nor the simulator's store had to change.
It replaces the memtable on this path, RocksDB's compaction scheduler for users' keys, and the sort on the shards' side.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do 3 s of writes wait? | In the store | In the shards: every limit on dirty data would triple, inside the heap, and a scan would force a small file. |
| How is a run atomic with its applied indexes? | A staged file, and a flushed marker that commits it | One column family: it needs a migration, and would compact the feed with the data. The Java API also cannot put a range deletion into a file. |
| How does a start know that the file was ingested? | It ingests the file again if its name exists | A run number in the file itself. This was built first. The key made every run overlap all others, kept a drained store from becoming empty, and distorted size estimates. |
| What does a long-lived view hold? | Nothing: runs end where views do, and the view moves to a snapshot | Its part of the ring: one backup would stop all writes. |
| Who schedules compactions? | `Compactor`, with `compactFiles` and a level for each run | Universal compaction: its largest merge needs the store's size again, its only garbage rule also rewrites data that merely grows, and replicas would merge together. |
| How is garbage known? | The key filter tells overwrites from new keys; range deletions and tombstones are estimated | Sampling ranges: it misses one hot hash tag. |
| How do merges yield? | `renice` of their threads, and normal threads from 40 runs on | `SCHED_IDLE`: a preempted holder of RocksDB's mutex would wait five times as long. |

With a growth factor of 8, a terabyte is rewritten 3.6 times and has at most 29 runs (`MergePlannerTest`). Nothing depends on the number of servers.
A server with 1,600 shards reaches 512 buffered batches in 0.3 s, so its runs are a tenth of the size, and it rewrites each key once more.

The estimate of garbage and the steps of a merge were [replaced later](bounded-merges.md).

## Measurements

Three servers on 12 vCPUs of an idle 32-vCPU AMD EPYC VM, with 2 GiB heaps. **Each row is one run.** The vCPUs waited under 1 s for the host,
and every audit passed. `7bafcb22` is the parent of this change. `8a6850aa` also has other changes to the loops, so only the store's threads compare.

```sh
taskset -c 16-31 journal/experiments/store-threads.py 10 bin/probekv bench --cpus 0-11 --heap-mb 2048 \
  --customers 10000000 --old-records 5 --warmup-seconds 15 --rate 80000:30,140000:25
```

| Commit | Keys | Load | Payments/s | Writer, µs | Runs or flushes | Compaction | **Total** | p99 of a second, ms |
|---|---|---|---|---|---|---|---|---|
| `7bafcb22` | 30 million | 66 s | 80,000 offered | 10 | 4 | 22 | **36** | 47 to 1,089 |
| `8a6850aa` | 60 million | 95 s | 80,000 | 3.5 | 6 | 9 | **18** | 17 to 507 |
| | | | 131,000 of 140,000 | 3 | 5 | 5 | **13** | 137 to 1,171 |
| `8a6850aa` | 15 million | 16 s | 90,000 | 1.7 | 3.5 | 2.5 to 9 | **8 to 14** | 8 to 14, for three seconds |

Compaction includes the load's remainder in every row, since the payments start at once. The last row's warm-up is a part of its samples.
**The targets of 9 µs at 30 million keys, and of 60 million keys in 60 s, are missed.** The load wrote 0.7 to 1.4 GB/s to the one disk while the store's threads used 3 to 4.5 cores;
what limited it was not isolated. Both large runs missed the SLO. With 10 million accounts the read threads took 29 µs a payment, more than all writing.

`StoreBenchmark`, with 9 million payments on a busy machine: writer 0.73, runs 1.24 and compaction 1.00 µs, and 301 bytes written, for one replica.
A get that missed the caches took 32 µs there, and 69 µs the first time: `SstFileWriter` drops its file from the page cache, and Java cannot turn that off.
A scan of ten keys took 92 µs.

After `kill -9` with 15 million keys, the server listened 1.8 s after its start and ran its replicas after 3.1 s. `/ready` still failed after 17 s, when
the run killed another server. Under load it now also waits for the warm-up and at least 10 s, so **8 s until ready is missed**.
p99 was 0.5 to 1.2 s for five seconds while that server caught up; the cause was not isolated.

## Costs

- Overwritten and deleted values may take as much space as the live data, where levelled compaction left about a tenth.
- A read searches up to 24 runs instead of about 6, and every buffered batch.
- The ring is resident from the first write on: 320 MiB with the default memory.
- A queue's tombstones reach `EmptyRanges` in groups, so one poll can step over thousands of them.

## Wrong guesses

- A rate limit on RocksDB would pace the staged file. Its writes bypass the limiter, so the drainer sleeps itself.
- A position in the ring tells whether the buffer is empty. A batch that only deletes ranges takes no bytes, and a direct write could have overtaken it.
