# RocksDB tuning

## Problem

The budget is 100 µs of CPU a payment over three replicas. Preliminary studies gave 7 µs a put, which
is 42 µs for a payment's balance and record alone.

## Method

`StoreBenchmark` writes sorted batches of 3,000 payments to 24 shards in turn. A payment overwrites one
of a million balances and adds a random 128-byte record beside it. Reads are sampled between batches and
checked. Batches are serialized in Java and cross JNI once, with insert hints; the gains of these two were
not measured apart. The base is levelled compaction, no compression, 128 MiB memtables, 4 KiB blocks and a
128 MiB cache. Figures are CPU µs on a busy 32-core VM. "Background" is flushes and compactions, and varies
by a third between equal runs.

## Each change alone: 10 million payments, one run each

| Change | Write | Background | Get, hit | Get, miss |
|---|---|---|---|---|
| Base | 2.08 | 3.94 | 13.7 | 4.2 |
| LZ4 | 1.85 | 4.45 | 12.4 | 4.5 |
| Level 0 trigger of 8 files | 2.01 | 3.32 | 13.6 | 4.9 |
| Universal compaction, trigger 8 | 2.00 | 2.92 | 13.1 | 5.3 |
| mmap reads, no block cache | 1.95 | 3.10 | 10.1 | 3.7 |
| 16 KiB blocks | 1.75 | 3.15 | 12.3 | 3.8 |
| Blob files for records | 1.77 | 3.99 | 11.1 | 3.5 |
| No concurrent memtable writes | 1.80 | 3.23 | 12.9 | 3.9 |
| 32 MiB memtables | 0.77 | 3.81 | 10.3 | 6.7 |
| Vector memtable, without reads | 0.74 | 4.15 | | |
| One ingested SST file a batch (`rocksdb-tuning-ingestion.patch`) | 2.64 | 10.30 | 24.9 | 10.4 |

## Candidates: 14 million payments, three interleaved runs

| | Write + background | Get, miss | Files, MiB | Index and filters, MiB |
|---|---|---|---|---|
| Base | 7.1, 5.9, 5.9 | 5.2, 5.3, 5.1 | 2,220 | 42 |
| **8 KiB blocks, no concurrent writes** | 7.1, 5.5, 5.6 | 5.0, 4.8, 5.1 | 2,200 | 30 |
| The same with 64 MiB memtables | 6.1, 5.9, 6.9 | 6.1, 5.9, 6.4 | 2,180 | 30 |
| The same with universal compaction | 5.7, 5.6, 6.2 | 6.5, 6.5, 6.6 | 2,150 | 28 |

## Choice

The second row, mainly for its memory; its CPU gain is within the noise. A payment then costs about 17 µs
of writes over three replicas, 5 µs to find that its record is absent, and 14 µs if the balance is not in the
shard's own cache. Reads are now the larger risk.

- Ingestion was expected to win, since batches are already sorted. It doubled the cost: 0.5 MiB files keep compaction busy.
- Universal compaction returns its gain on misses, and needs twice the data's size on an 8 GiB disk.
- The vector memtable must sort a copy of itself for a read.
- mmap saves about 3 µs a hit, but turns a read error into SIGBUS, which bypasses the damage handling.
- LZ4 saved no space on random records. Compressible values were not measured.
