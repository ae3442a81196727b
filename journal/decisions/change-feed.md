# Change feed

Committed payments could not reach a ledger. The feed must deliver whole transactions, omit none through failovers, splits, moves and
striping, and cost nothing while it is off.

## Where commits are kept

| Option | Assessment |
|---|---|
| Read the Raft log | It is released after about a minute, holds physical and aborted writes, and a new replica lacks it. |
| The leader's memory | A failover or a slow consumer loses commits. |
| One store key per commit | Simple, but one more memtable insert per commit and replica. Not measured. |
| Sorted chunks, written by the checkpoint (chosen) | Atomic with the keys, and copied by replica snapshots without new code. |

A leader applies outcomes ahead of the log, so replicas have different chunks of the same entries. Readers therefore use timestamps and
never offsets. A chunk spans at most 100 ms, which bounds how far a read must look. Chunks cut by a logged resolved timestamp would be
identical everywhere, but one transaction in doubt would keep all later commits in memory.

## The resolved timestamp

| Option | Assessment |
|---|---|
| The snapshot ceiling, and the leader's lock table | It makes every new leader's clock jump, and must see prepares that are proposed and not applied. |
| Log the leader's clock (chosen) | The answer depends on the applied log alone. A deposed leader cannot advance it, so no leadership check is needed. It is logged only for a reader. |

## Whole transactions

Entries carry no participant count. A transaction has one commit timestamp, so merging up to the lowest resolved timestamp completes it. The
price is that one unavailable shard stops the whole feed. Partitions are by transaction id: partitions by key would divide transactions, and
partitions by shard would change with splits. Every consumer therefore reads every shard; pushed-feed.md has the cost.

A split's parent keeps its entries, so nothing is copied, and a cursor is one timestamp however the shards change.

## Logical writes

Deriving the client's writes from the stripes' physical ones would tie the feed to the striping policy. The coordinator instead compares both
lists, and sends the difference, which is empty for almost every payment. It survived the rewrite of the stripes with one changed argument.
The difference is a log record of its own, so the prepare's stored form is unchanged. A prepare from before the recording lacks it, so
the feed starts after such commits.

Expiry has no list of keys to report, since a cutoff covers them all. An add to a key with a TTL is shown as a put, which lets a replay tell
whether the key had expired without any clock.

## Checks

Six planted bugs, in 48 seeds of the fault simulation each:

| Bug | Failing seeds |
|---|---|
| The resolved timestamp ignores undecided prepares | 31 |
| The logical writes are dropped | 46 |
| A read omits the entries of a running checkpoint | 29 |
| A restore applies changes that its snapshot has | 48 |
| A child's stream starts after its parent's page | 1 |
| A new leader ignores the logged clock | 0 |

The last two showed that random faults are too weak here. Each now has a scripted test that fails with the bug.

## Cost

At 60,000 payments a second, three alternating pairs cost 14, 9 and 4% more server CPU with a consumer and a continuous backup. In one long
run, by thread and in µs a payment:

| Phase | All | Loops | Flushes | Compactions | Store reads | GC |
|---|---|---|---|---|---|---|
| Off, still compiling and before any compaction | 112 | 80 | 2.0 | 0.3 | 0.4 | 0.3 |
| Recording | 129 | 92 | 4.2 | 8.1 | 0.5 | 1.4 |
| Recording, with both readers | 127 | 87 | 4.2 | 9.4 | 2.1 | 1.4 |
| Off again | 121 | 88 | 2.5 | 8.7 | 0.1 | 0.3 |

The guess that the feed's compactions were the main cost is not supported: they continue when it is off. About 5 µs is attributable, to flushes,
reads and GC; the loops' share is within the noise. Nothing was tuned.

### At saturation

`bin/bench-backup` runs 1,500 closed-loop clients against three servers on 12 CPUs of a quiet machine. Its first form counted the warm-up,
which overlapped the backup's snapshot. In 35 s, alternating runs made 3.76, 4.05 and 4.20 million payments without readers, and 2.72, 2.92
and 3.29 million with both: 28, 28 and 22% fewer. That is far more than the CPU figures at half load had suggested.

One pair of profiles, with everything on four busy CPUs, showed no single cause. In µs of one server per payment:

| Feed | Loop | Store writer | Flushes | Compactions | Store reads | Four GC pauses, ms |
|---|---|---|---|---|---|---|
| Off | 22 | 4.8 | 0.8 | 0 | 0 | 35 |
| On, with both readers | 28 | 6.1 | 2.8 | 1.2 | 0.8 | 91 |

Of the loop's samples in feed code, a third were reads that walked all unstored entries. They now stop at the reader's position.

The gain of that change is not known. Three more pairs, which counted 25 s after the warm-up and the snapshot, ran while the host withheld
250 to 470 CPU-seconds a run. They made 392,334, 399,632 and 359,865 payments without readers, and 449,702, 482,921 and 876,147 with them: a
fraction of the earlier rate, so they measure the host. Every audit passed.
