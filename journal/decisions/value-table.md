# A value table keeps 10 million accounts in a GiB, and applies a quarter faster than the version cache

It replaces [the version cache](version-cache.md): `VersionCache`, `Version` and `ChangedVersions`.

## Problem

The version cache and its values took 10.3 µs and 4.5 KB of a payment's 72 µs and 19 KB, over three replicas.

- Every write appended a whole version. An add parsed a decimal, formatted another, and allocated four arrays.
- One ring held everything. Payment records turned it, so idle accounts were copied forward a few times and then evicted.
- Eviction handled 4 MiB at once, which stopped the loop for 1 to 3 ms.

## Options

| Design | Verdict |
|---|---|
| Fixed slots of 64 bytes, with open addressing | One miss instead of two. But longer keys need a second table, and the memory cannot move between slots and records. Not built. |
| One redo log for history and write-back, plus resident entries | A hot counter pins 80 bytes a write until the next checkpoint. Not built. |
| Copy the dirty entries when a checkpoint starts | A cache miss for each, on the loop: tens of milliseconds. Not built. |
| History only on leaders | Snapshots would not survive a handover, as they do today. An undo record costs 4% of apply. Not built. |
| **An index, resident entries, a journal and an undo log** | Built. |

## Design

- An entry is whole cache lines. A counter is a `long`, and a stripe or base value changes in place in its binary layout.
- A small value is resident. Its first write after a checkpoint appends a copy to the journal, and later writes overwrite that
  copy. A checkpoint takes a list of positions, and the store's thread formats the decimals.
- A resident entry can always be evicted: if the store may lack it, the index moves to its copy in the journal.
- An undo record has a delta, a value of up to 256 bytes, or the position of a larger one. It has no key: a scan finds the
  changed keys by their hashes.
- Evicting an entry or undo records raises the *horizon*, below which reads are refused. So above it no reference dangles,
  and 32 bits suffice for one.
- Eviction takes 32 KiB at a time. It copies at most three quarters of what it passes, so a run of hot entries cannot stall it.
- The index is allocated for a full table, and never grows in one of realistic size.

Nothing depends on the number of servers. Eviction asks each replica of the loop for its oldest change once a step.

## Measurements

[ApplyBenchmark.java](../experiments/ApplyBenchmark.java) applies checkouts on one follower loop, with the server's JVM options:
four writes each, 30% on two shards. Three runs of 6 million payments on an idle 32-core EPYC, seven processes at once. The
vCPUs waited for the host for at most 0.4 s. Each row includes those above it.

| 500,000 customers, 384 MiB | ns a payment, median round | Best round | Bytes | Longest entry of a round, µs |
|---|---|---|---|---|
| `34bb33cc` | 2,401, 2,414, 1,965 | 2,006, 1,891, 1,833 | 2,104 | 1,439, 1,184, 1,100 |
| `WriteList`, decoded by its users | 2,483, 2,548, 2,245 | 2,137, 2,031, 2,087 | 3,240 | 1,070, 1,018, 1,322 |
| The value table, through the cursor | 2,048, **2,700**, 1,912 | 1,675, 1,582, 1,746 | 1,053 | 201, 198, 237 |
| Shared entries, a leaner cursor, eviction that loads ahead | 1,952, 1,800, 1,794 | 1,547, 1,373, 1,414 | 429 | 184, 178, 191 |
| Renewed views (dropped) | 1,852, **2,536**, 1,646 | 1,591, 1,429, 1,440 | 430 | 191, 240, 172 |

| 10 million customers, 1 GiB | ns a payment | Customers cached at the end | Longest entry, µs |
|---|---|---|---|
| `34bb33cc` | 2,250, 2,298, 2,026 | 41% | 2,630, 3,480, 2,177 |
| The value table, with renewed views | 1,882, 1,985, 1,893 | 100% | 201, 194, 185 |

Real servers were profiled only on a busy machine, in one pair: three servers with one loop each on three CPUs, at about 15,000 payments a
second. From `e5e36d51` to `77fedc99`, which adds the table, both followers' apply fell from 13.9 to 10.8 µs and the package `shard.data` from 17.1 to 12.8,
while the rest of the loops stayed at 66. The total rose from 140 to 146, with the compilers and the store's writer, which had lost its sorted input and did not yet sort by itself.

The goal was 1.5 µs on each follower, and the prototype takes 1.1. **It is missed.** The profile is flat: prefetching 13%, eviction 11%,
lookups 10%, validation and hashing 10%, copying 6%, the cursor 5%. With everything in the CPU's cache, apply still takes 1.15 µs.

## What did not help

- **Renewing the table's movable views,** so that they stay young and storing a reference needs no fence
  ([patch](../experiments/renewed-table-views.patch)). One pair on a busy machine had shown ParallelGC 12% ahead of G1, and I blamed
  the barriers. On the idle machine there is no difference, and with hot data both collectors take 1,150 ns.
- Caching the key's length in the view: 1,160 and 1,134 ns against 1,152 and 1,174.
- The JVM's default inlining limits: 1,078 against 1,150 ns, which does not pay for their compilation time.
- Timing on a machine with a load of 60 to 100. Medians moved by a factor of two. The best of thousands of short rounds repeats within 2%.

## Correctness, and what it costs

`ValueTableModelTest` runs puts of all sizes and kinds, TTLs, adds and stripe changes out of timestamp order, loads, slow
checkpoints, splits and reopened replicas on tables from 4 KiB up. It compares every read, list of changes and checkpoint with the commits.
The old classes, copied from `3a4ac757`, passed the same test, so neither gave another answer than the model. They differ in
which old snapshots they refuse:

| Table and keys | 4 KiB, 30 | 16 KiB, 300 | 64 KiB, 100 | 64 KiB, 1,500 | 512 KiB, 1,500 | 2 MiB, 200 |
|---|---|---|---|---|---|---|
| Old, of about 7,000 reads | 2,932 | 2,456 | 1,137 | 1,305 | 160 | 156 |
| New | 5,089 | 3,869 | 2,153 | 2,415 | 457 | 156 |

**History is shorter in a full table.** The old ring kept all history since the oldest unwritten change, by exceeding its
capacity. The undo log yields to unwritten changes and to resident entries, down to an eighth of the rings. With a sixteenth
and a store that was always slow, it refused 2 to 7 times as many reads as the old one in the five smaller tables, so the share was raised.
An eighth of a GiB's rings holds about 650,000 payments.

The index and the partly filled segments now count against `--cache-mb`, so large values have 15 to 33% less space.

The first model test failed on both implementations alike. It raised one counter's stripe count twice out of timestamp order, which
`StripeGuard` never admits.

Truncated references wrap after 32 and 64 GiB, which a server reaches in minutes and no test did. The rings now start just before that point.

One existing scenario, slow reads in `SlowServerTest`, stopped testing anything: its 1 MiB cache no longer missed. It now has 512 KiB, and
asserts that it misses.
