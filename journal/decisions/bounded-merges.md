# Merges keep their own scheduler, and bound every step

## Problem

A store above half of its disk [could not free any space](../bugs/merges-need-the-whole-store.md). RocksDB's `compactFiles` adds every older file that an input overlaps,
and a new run is one file that spans all keys. The aim: overwrites without end at 80% of the disk, and a store that 1.2.0 has filled must recover.

## Options

**Repair** (chosen). If the smallest next step is too large, `BoundedMerge` first merges some neighbouring runs by the same rule, and with four or fewer runs divides the widest file.
A step usually writes a quarter of the space above the reserve. It replaces the dividing merge, the guessed live fraction and the silent skip.

**RocksDB's levelled scheduler** (`../experiments/leveled-compaction.patch`), with dynamic level sizes, a base level of 512 MiB and no other tuning.

`StoreBenchmark`, 12 million payments at 300,000 a second on tmpfs, alternately, at idle priority on a busy machine:

| | Store's CPU a payment, µs | Of that compaction | Bytes written a payment | Scan of ten keys, µs |
|---|---|---|---|---|
| Before | 2.24, 2.02, 2.60 | 0.61, 0.45, 1.03 | 275, 257, 342 | 103, 120, 42 |
| Repair | 2.20, 2.00, 2.15 | 0.64, 0.42, 0.55 | 281, 253, 271 | 85, 117, 118 |
| Levelled | 3.82, 3.52, 3.50 | 2.22, 2.01, 1.90 | 610, 611, 584 | 44, 33, 46 |

One further run of the repair ended in a Java file system exception whose message was not kept. The third figure is its repetition.

Random overwrites by one client, with the servers on three shared vCPUs. **Each row is one run.** Every value was then compared with the client's record, except in the levelled run, and none was wrong.

| Scheduler | Disk | Live data | Overwritten | MiB/s, of those offered | Refused batches of 1 MiB, with retries | Slowest batch | Least free | Bytes written for each, with the log |
|---|---|---|---|---|---|---|---|---|
| Repair | 4 GiB, tmpfs | 80%, 16 KiB values | 1,500 MiB | 20 of 40 | 36 | 4.4 s | 212 MiB | 23 |
| Levelled | The same | The same | **513 MiB, then refused for the 40 s that the client waited** | | | | 232 MiB | |
| Repair | 25 GiB, ext4 | 20 GiB, 64 KiB values | 7,000 MiB | 19 of 25 | 80 | 12.8 s | 218 MiB | 21 |
| Repair | 3 × 1 GiB that 1.2.0 had filled | 600 MiB | 600 MiB, 5 s after the restart | 18 of 20 | 2 | 1.4 s | 83 MiB | 19 |

The levelled scheduler starts a compaction for a level's size, not for garbage or a full disk. So it would need a trigger and an estimate of garbage too, and costs 60 to 70% more CPU.
Its scans are twice as fast. A smaller base level might pass the second test, and was not tried.

In the 25 GiB run the disk could not merge as fast as the writes needed. The garbage grew to the reserve, and the writes then followed the merge at about 12 MiB/s.

## What RocksDB does

| Fact | Consequence |
|---|---|
| It ends an output file only after a full block, and never in level 0. | 400 tombstones in one block can span the whole store. A size limit of 0 ends a file at each entry, which `FileDivider` uses as the last resort. |
| A range deletion cannot be divided. | The files that it covers do not count towards a step's output. |
| Files that share one range deletion are always compacted together. | A reclaim takes no run that is newer than its deletion, and while space is short no other merge mixes them. |
| `deleteFilesInRanges` needs no space, but ignores views and sequence numbers. | Unused: a follower writes a snapshot into the range that it has just deleted. |

## Garbage in bytes

Sampling key ranges would need no state. But comparing iterated bytes with file sizes was expected to err by several percent, which is the whole margin at 80%, so it was not built.
`ReplacedSizeSampler` instead reads the old value of about 350 of a million writes. A few very large values among very many small writes can be missed until the next start or merge of all runs.

## Wrong guesses

- Merging the older half of the runs first bounds the steps, but frees nothing until the end. Writes were refused for 13 s. Dividing up to four runs frees space from the first step.
- Level 0 can wait for the next merge if no level is free. It holds the newest overwrites, so that merge rewrote 3 GiB and freed nothing.
- A reclaim may take all runs. It merged the deletion with the snapshot that replaced the keys, tied 100 MiB of files together, and the follower filled its disk.
- Writes can wait at the store's writer. The write buffer is larger than the reserve, so the run itself must wait.

## Limits

If 1.2.0 has already merged a range deletion with more later keys than the disk has free, that range cannot be reclaimed, and the merge logs a warning. A server still needs some free space to start.
