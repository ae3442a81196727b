# The value table keeps the stamp, so a first write after a snapshot reads nothing

Seven named snapshots cost 38 to 50% of the peak rate (../measurements/snapshots-and-s3.md). For each key's first write after a snapshot, the store's one writer read the
old value and its stamp from RocksDB. The loop had the value, but not the stamp of an entry that it had loaded.

| Option | Assessment |
|---|---|
| Read in slot order | Measured earlier: no gain. |
| More threads for the reads | By reasoning: the same CPU time, which is what limits the peak. |
| A field for the stamp in each entry | A counter's key could have only 20 bytes in one cache line, instead of 28. |
| The stamp plus 1 as a loaded entry's timestamp | A read below that timestamp would follow an undo reference that does not exist. |
| **The negated stamp as a loaded entry's timestamp** (chosen) | That field was 0, and every reader already treats a timestamp below its own as no history. No format changes. |

A written entry's timestamp implies its stamp, with one exception: a late add to a loaded entry replaces the negated stamp with a lower timestamp. The replica remembers the highest
such stamp, and entries at or below it use the store again. Without that rule, 8 of the 12 random model tests fail. The writer also still reads for a late write, for an entry of over 256 bytes, and for a
follower's put of an uncached key. The key filter answers the last for new keys.

The list of changes is now encoded in byte arrays, since followers add one for every new key for as long as a snapshot exists. That was not measured by itself.

## The store's writer

[snapshot-cpu.sh](../experiments/snapshot-cpu.sh) ran three servers and the generator on 4 CPUs of a busy machine, with a million accounts and 6,000 payments a second. Each row is one run. Every audit passed.
The runs with scans compile their client on the same CPUs, which their p99 includes.

| Load | Version | All three writers, µs per payment | p99, ms |
|---|---|---|---|
| Payments alone | Before | 4.3 | 11 |
| The 12 s after a snapshot | Before | 47.8 | 13 |
| | Cached stamps | 6.7 | 17 |
| 16 open scans | Private values only | 248.8, saturated | 6,787 |
| | Layers after 1,024 writes (scans-share-layers.md) | 104.4 | 562 |
| | Also cached stamps | 30.6 | 124 |
| | Also 1,024 divided by the number of scans | 6.8 | 79 |

## The peak rate

**The goal of 10% is not shown.** `bin/bench-backup peak-off` and `peak-snapshots` ran alternately on 32 vCPUs with nothing else, with 12 s measured. The last snapshots fall into that time.
The host was noisy: the vCPUs waited for it for 6 to 211 s in a run, and the rate without snapshots varied by half. Every audit passed.

| Round | Payments/s without snapshots, `f6026928` | With seven, `c2bd2155` | With seven, `f6026928` | p99.9 of the three, ms |
|---|---|---|---|---|
| 1 | 171,600 | 90,000 | 97,800 | 33, 374, 66 |
| 2 | 109,900 | 75,700 | 109,800 | 66, 672, 70 |
| 3 | 128,800 | 87,300 | 123,100 | 61, 421, 78 |

The medians lose 15% now, and 32% before. The single rounds lose 43, 0 and 4%. The stalls are gone in all three.

In a profile of three saturated servers on 3 CPUs, in the 14 s after a snapshot, the snapshots' code has 27 of the loops' 802 Java samples, and 34 of the writers' 114. No frame has more than 5.

## Not done

Two limits of read-only transactions remain weaker than in release 1.1.0. Both give `UNAVAILABLE`, which can be retried.

| Limit | Why it stays |
|---|---|
| A full cache leaves the undo log an eighth | More history would evict accounts, and each miss costs a read of the store. |
| A missing key, on a shard that has dropped an expiry partition since the snapshot | To tell it from a dropped key, the replica would have to list the partition's keys, or delay the deletion for as long as the undo log reaches. The first is the cost that partitions removed. The second has no bound on a quiet shard. |
