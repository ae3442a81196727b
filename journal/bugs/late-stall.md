# The late stall was the log waiting behind background writes

**Problem.** [Sustained runs](../measurements/sustained-flat-path.md) met the SLO for two to four minutes, and then stalled for 0.2 to 0.4 s.

## Finding it

A run on a machine shared with builds showed nothing: most of its seconds were bad. [stall-trace.patch](../experiments/stall-trace.patch) logs every turn, sync and
safepoint of 10 ms or more. Its script lists what coincided with a run's worst seconds, with the disk's counters and each thread's CPU time. It ran on
`884df1a4`, on an otherwise idle VM of 32 AMD EPYC vCPUs, with three servers on 12 of them and one virtual disk.

```sh
trace/stall-run "" --workload payments-production --warmup-seconds 30 --rate 75000:60,75000:60,75000:60,75000:40
trace/stall-run "" --wallets 2000 --warmup-seconds 30 --rate 140000:60,140000:60,140000:60,140000:40
```

The vCPUs waited 202 s and 20 s for the host. The first run missed all four steps, and the second its first two. The rows are windows of 1.6 s with little of that wait.

| Run, second | p99, ms | Log syncs over 10 ms, and the longest | Longest segment change or frame write | Longest other step of the log's thread | Written, MB/s | Discarded, MB |
|---|---|---|---|---|---|---|
| Production, 56 | 340 | 57, 278 | 26 | 245 | 250 | 6 |
| Production, 95 | 518 | 51, 208 | 178 | 77 | 270 | 6 |
| Production, 201 | 1,004 | 39, 384 | 786 | 468 | 380 | 18 |
| `payments`, 47 | 502 | 41, 76 | 151 | 121 | 130 | 23 |
| `payments`, 56 | 541 | 13, 168 | 194 | 193 | 190 | 0 |
| `payments`, 75 | 285 | 40, 77 | 115 | 53 | 340 | 993 |
| `payments`, 83 | 758 | 43, 100 | 257 | 116 | 170 | 0 |

**Every such window had a series of slow syncs.** The cluster writes 330 to 350 MB/s: 2.4 KB a payment, and 4.7 KB in production. The disk usually
takes that with syncs of 0.5 ms, but it has phases in which it completes less than is offered. Why it has them is unknown; the host was not observed.
The three replicas share it, so no quorum hides such a phase. Four habits of the server then made the log wait far longer than its own bytes require:

1. **Writeback had no bound.** `bytes_per_sync` starts writeback and does not wait for it. A run's flush wrote the feed's 90 MB without any rate limit, and took up to 1.4 s.
2. **A merge deleted its gigabyte of input at once.** The file system discards freed blocks. In isolation, deleting six files of 128 MiB delayed a sync by up to 32 ms, and truncating in steps of 4 MiB by 10 ms.
3. **The log's thread made further syncs in series:** five for a new segment, one for a deleted one, and two for `synced-sequence` every 0.7 s. That is why the table's middle columns exceed the syncs.
4. **Production rewrote a record three times in its 80 s:** in a merge of neighbours, a dividing merge and a full merge.

The original four stalls were not traced, so that they had this cause is an inference. This first trace also wrote its own lines to the slow disk, which can have raised p99,
but lies outside the timed syncs.

## The rule: background work goes in bounded steps, and yields to the log

It replaces the unlimited flush, the immediate deletions and the log thread's own file work. [docs/storage.md](../../docs/storage.md#sharing-the-disk) has the limits.
All state is local, so nothing changes at 1,000 servers.

| Change | Its own gain |
|---|---|
| `strict_bytes_per_sync` with 512 KiB, and a rate limit on a run's flush | Not separated from the next two. Together, the longest sync of a production run fell from 505 to 109 ms. |
| Deletions in steps of 4 MiB | See above |
| Merges, runs and deletions slow down after slow syncs (`DiskCongestion`) | Not separated |
| Segment deletion and the periodic sequence on other threads; no sequence after a summary | Steps of the log's thread over 10 ms, other than writing and syncing: 260 (longest 625 ms) before, 2 (13 ms) after. Longest segment change: 1,083 and 144 ms. |
| A small store with garbage skips the merges of neighbours, and needs no dividing merge | Compaction in production: 13.0 to 8.8 µs a payment. All writes: 4.7 to 4.0 KB. |
| A run's metadata is copied once, into a batch of the right size | The thread that writes runs: 7.8 to 5.9 µs |
| Spare segments are filled in writes of 32 KiB, so that the page cache uses small folios | A write and sync of 16 KiB in isolation: 101 and 96 to 79 and 83 µs of CPU. None at 64 KiB. |

Each figure of a cluster is one run before and one after, in different VMs, at 75,000 and 80,000 payments a second.

## The first version was not enough

`1e772dd7` ran production at 80,000/s for five minutes, while the vCPUs waited 213 s for the host. **It met the SLO in only two of them:** p99 was 284, 73, 268, 28 and 22 ms.
The first minute's miss was the host's. The other two were not:

| Second | p99, ms | Longest sync | What ran |
|---|---|---|---|
| 68 | 220 | 71 | Merges on 2.8 cores; 435 MB/s written and 220 MB/s read |
| 154 | 490 | 50 | Merges on 1.6 cores, and a full write buffer |
| 161, 162 | 180, 212 | 54 | Discards of 340 MB/s, for 40% of the disk's time |

The steps were bounded, but their rates were too high. The merges' limit counted the feed's bytes, which they never rewrite. Runs that arrived during a full merge made it urgent,
which raised its rate and ended its yielding. Deletions had nine times the rate of the writes. `f1555e68` counts only users' keys, squares the urgency, and deletes a thirtieth of the backlog a second.

Replicas drop a partition in the same second, so all three also began a full merge in the same second. Its threshold is now a random 40 to 50% of garbage, instead of 50%. That was not timed by itself.

Skipping merges also applied to `payments` at first, whose overwritten balances are a sixth of its bytes. Its store outgrows one step at the same moment on every replica, and each then
merged over 2 GB. Now only a store that has deleted a range in the last five minutes skips merges. That was not timed by itself either.

In the same VM `payments` at 160,000/s committed only 129,000 to 148,000/s. The vCPUs waited 413 s, so that run measured the host.

## Result

With all of these changes, **`payments` sustained 140,000/s for five minutes, but then missed it in [three further runs](../measurements/sustained-yielding.md).** Those show a second, unknown cause. The first run follows. It was `fd9fde1f` with the trace, six loops, six shards and four client threads. The vCPUs waited 5 s for the host.

| p99 of each minute, ms | p99.9, ms | Worst second | Failed | CPU, µs | Longest sync, turn and collection, ms | Audit |
|---|---|---|---|---|---|---|
| 28.1, 41.3, 33.4, 29.3, 25.3 | 73, 82, 74, 54, 43 | 93 ms | 0 | 76 | 67, 53, 18 | Passed |

The margin is small, and one run on a quiet host does not show that a slow phase of the disk is survived. Its worst seconds had merges and runs on two cores beside loops on 7.6. Three runs before
the last change, at 130,000 to 170,000/s, all missed; they were not traced.

## Stalls now report themselves

`StallReporter` counts long turns and syncs, and logs the longest with the collector's share. Its first version always reported 0 ms of collection on a server:
`GcInfo` counts from the end of the JVM's initialization, and the uptime from its beginning, which `AlwaysPreTouch` puts 0.2 s earlier. It was checked once with a forced collection, since a test would depend on timing.

## Costs

- A file is written no faster than 512 KiB for each round trip to the disk: 50 MB/s at 10 ms.
- Obsolete files keep their space for longer: about 30 s of writes, and up to a quarter of the free space.
- A small store that collects garbage has up to 23 runs instead of about 10, which a miss and a scan must search.
- The scrubber may read an obsolete blob file while it is truncated. It now treats an error in a file whose name is gone as no damage, as it did for tables. That race has no test.

## Wrong guesses, and what gained nothing

| Guess | Result |
|---|---|
| The key filter's growth. It comes at 16.8 million keys, which production at 60,000/s reaches after about 235 s. | A coincidence. The growth in `payments` fell into a second with a p99 of 80 ms, which slow syncs explain. A section now answers during its rebuild anyway. |
| The first marking cycle, at about 150 s | Remarks took at most 31 ms, and mixed collections no longer than others. |
| `malloc_trim` | It took up to 36 ms on its own thread, and was in no bad window. |
| Collections of 35 to 97 ms in the bad windows | Probably an effect of the trace, whose log was on the slow disk. With the log in memory, windows without a wait for the host had at most 27 ms. |
| The parallel collector | 188,000 and 187,000 payments a second when saturated, against 177,000 and 184,000 with G1. That is within the noise, and its full collections would move the whole cache. |
| No speculation in C2 (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), since a stall causes up to 100 deoptimizations | They end, but 122,000 and 125,000/s compare with 141,000 and 158,000/s. The vCPUs waited 112 and 115 s against 89 and 46 s, so the cost is uncertain. Not adopted. |
| Huge pages for the write buffer and the filter (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | `StoreBenchmark`: 1.85 and 1.80 µs against 1.86 and 1.90. Not adopted. |
| `O_DIRECT` for the log | 77 to 89 µs of CPU for a write and sync, against 79 to 116 with small folios, and the same latency. Catch-up would read from the disk. Not built. |
| The copy into the write buffer is worth removing | It is 0.3% of production's CPU samples. RocksDB's table writer takes 2.2%, the two sorts 1.6%, the filter 1.2%, and the feed's flush 2.0%, half of that for a CRC in software. |

## What remains

- **Expired records are still read and the live ones rewritten,** about once a minute with a TTL of 60 s, and ingested runs are not in the page cache. Dropping whole files needs the
  expiry partitions in a column family of their own: a merge takes every older file of level 0, and `DeleteFilesInRanges` skips that level.
- **The log is about half of all bytes:** 400 bytes a payment on each replica in production.
- With 10 million accounts and the default cache, about one payment in four misses, at about 50 µs on a busy machine: a fifth each for the Bloom filters of 25 runs and the block's read,
  and a ninth for the write buffer. `multiGet` was not built; the misses of a turn are too few to share a file's filter.
