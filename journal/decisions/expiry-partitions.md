# Expired values are dropped by partition, with one range deletion each

**Problem.** [Every miss of `payments-production`](../measurements/sustained-baseline.md) came 71 to 77 s after its first payment.
CPU time by thread isolates the cause. At 8,000 payments a second on four shared CPUs, in µs a payment over three servers:

| Seconds | Read threads | Store writer | Compiler |
|---|---|---|---|
| 60 to 70 | 3 | 15 | 6 |
| 70 to 80 | **63** | 20 | 18 |
| 80 to 120 | **45 to 56** | 21 to 30 | 8 to 45 |

88% of the read threads' samples were in `ExpirySweeper`, which starts 10 s after the first record expires. It scans four bytes for each
expiring byte through JNI, and then passes a tombstone through the loop's cache, a checkpoint and compaction. The feed's first trimming at
60 s is not visible, and compilation is the smaller part.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Assessment |
|---|---|
| `TtlDB`, or `CassandraCompactionFilter` | Both compare with the wall clock, so a wrong clock deletes live values. Shard time also differs between shards. |
| `FlinkCompactionFilter`, which asks Java for the time | Only in a fork of an older RocksDB, and with one time for all shards. |
| Our own filter in C++ | It would depend on the C++ ABI inside `rocksdbjni`, and need a compiler for each platform. |
| Our own merge of sorted runs in Java | Every key of the store, expiring or not, would cross JNI at each merge. |
| An index by expiry time | No scan, but still a check for an overwrite and a tombstone for each key: about 2 µs a replica. |
| A column family for each period | The Java API ingests into one family at a time, so a checkpoint would not be atomic. Each shard needs its own periods. |
| **A key prefix for each period** | Chosen. It is atomic with the checkpoint, needs only `deleteRange`, and runs in the simulator. |

## Design

The first byte of a stored key selects one of 25 partitions. The rest is unchanged, so a shard's part of a partition is one range.
`PartitionTable` maps each index to its expiry times. It is replica-local, and snapshots and splits copy it with the keys.
A new partition spans a quarter of its first value's remaining lifetime, so any steady TTL from a minute to months uses at most six.

**Overwrites** were the hard part: a write does not know where the key's old value is, and followers must not read it.

| Rule | Cost for each written key |
|---|---|
| A key is in one partition | A filter probe in every partition, for accounts too. After a restart, without the filter, five lookups. |
| **The main partition wins, and otherwise the latest expiry** | Nothing for a value without a TTL. Otherwise one probe of the main partition, and of those with later times, which a steady TTL never has. |

A copy that a drop uncovers has an earlier expiry than the dropped one, so it has expired too. A read needs no order among partitions.
Shadowed copies only waste space. The writer looks for them for the first 64 keys of a checkpoint and then for one key in 16, and for all
keys while it keeps finding some.

**Old snapshots.** A swept key was a version in the cache, so a read at an earlier timestamp found its history or was refused. A dropped
partition leaves nothing. A read from before the drop's cutoff is therefore refused if it finds a missing or expired key. Retained scans
delay drops, and so does any read that is over 1 s old, for 30 to 60 s. What remains is new: a read-only transaction that first reads a shard after 10 s can get
`UNAVAILABLE` for a key that never existed. Waiting 35 s for every drop would cover the idle timeout, but not a transaction that reads other shards meanwhile.

The sweeper remains for values written before cluster version 3, and for those that find no free partition.

## Gain

`3813f5c5`, with sorted runs, ran alternately with partitions turned off and on, on 12 cores of an idle machine: 4,000 closed-loop clients, 20,000 wallets, a TTL of 10 s,
27 s of warm-up and 15 s measured. The vCPUs waited 0.2 to 1.3 s for the host.

| | Payments/s | Server CPU, µs a payment |
|---|---|---|
| Sweeper | 48,338, 54,309, 43,425 | 220, 163, 235 |
| Partitions | 112,045, 119,728, 88,328 | 88, 79, 90 |

**All six audits failed.** In that commit the feed's prefix filter dropped writes, after a merge had changed what `WriteList.select` takes. Both sides therefore
sent the consumer too little. Audits pass before that merge and since `7bafcb22`. A TTL of 10 s favours partitions, because the sweeper then scans more accounts for each record.

With leveled compaction, in the run of the first table, the read threads stayed at 5 µs, but compaction rose from at most 26 µs to 29 to 45: the store
compacted each deleted range at once. It now counts a dropped partition as garbage, and merges when that is half of the store.

## Costs

- An expired value stays on disk for up to a third of its TTL. The sweeper also left about a quarter of the store expired under load, but an idle shard was clean sooner.
- A miss probes the filter once for each partition, and a scan seeks in each.
- Removing a replica writes 25 range deletions instead of one.
- A locked value that is overdue keeps its partition and all later ones.
- No message or log entry is added, so the cost is the same at 1,000 servers.

## Not done: logging nothing while no key is due

A shard with any TTL still logs ten cutoffs a second. Three promises rest on them:

| Promise | Without periodic cutoffs |
|---|---|
| Expiry is at most 5 s late after a restart of all replicas | Shard time is durable only as far as it was logged, so an idle hour would be lost. |
| It is at most 125 ms late after a leader change | A follower keeps a reading that reached it late. |
| A scan entry has the TTL that remained at the snapshot | It is computed from the cutoff before that timestamp, which another shard may have chosen. |

A period of 3 s, once every member has acknowledged a cutoff promptly, would keep the first two. It breaks the third by up to 3 s for the
later reads of a transaction. It would also save nothing where records are written steadily, since some are then always due.

## Tests

`ExpiringKeysTest` compares reads and scans with a map. `ExpiryPartitionTest` covers moves, splits and old snapshots. Each of four planted bugs failed
one of them: keeping a later copy, ignoring retained scans, reading a dropped key as missing, and ignoring long transactions.
