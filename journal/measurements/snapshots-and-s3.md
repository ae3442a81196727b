# The cost of named snapshots, and the speed of backups to S3

**Both goals are missed.** Seven snapshots should cost at most 10%, and a server should back up 100 MB/s and restore 150 MB/s.

## Named snapshots

`bin/bench-backup peak-off` and `peak-snapshots` at `d69fb11e`, with 12 s measured. Three servers share 12 vCPUs of an idle machine, with a million accounts. The seven
snapshots are 3 s apart, and the last falls at the start of the measurement. So this is the worst moment, not a day's average.

| Pair | Payments/s without | With | p99.9 without, ms | With | Time for which the vCPUs waited for the host, s |
|---|---|---|---|---|---|
| 1 | 148,000 | 91,200 | 38 | 1,578 | 2.5, 0.3 |
| 2 | 173,000 | 87,200 | 28 | 1,169 | 0.6, 6.7 |
| 3 | 36,400 | 29,200 | 160 | 323 | 282, 294 |

The second test has one server, 200,000 accounts and 20,000 payments/s, on 2 CPUs of a busy machine that it shares with the generator. It measures the 15 s after the last snapshot.

| Pair | Server's CPU time per payment without, µs | With | p99 without, ms | With |
|---|---|---|---|---|
| 1 | 41 | 42 | 47 | 60 |
| 2 | 36 | 38 | 58 | 271 |

Every audit passed. The peak long after a snapshot was not measured.

After a snapshot, 12 of 20 stack samples of the store's writer were in RocksDB's `get`, from `KeyChanges.writeReplacedValues`. It reads the stamp and the replaced value of each key that is written
for the first time. The loop has that value, but not the stamp: a cached entry's timestamp is only a lower bound after an eviction. If the value table kept the stamp, the read would
be unnecessary. Until then, a data set in which most writes are first writes pays this all day.

Reading in slot order did not help, and was dropped. With one server and a million accounts on the busy machine, the writer used 19.5 and 14.4 µs per payment in the 12 s after a snapshot, and 14.6 and 14.9 in slot order.
Its CPU time in the 12 s before was a fourteenth of that or less.

## Backups to S3

SeaweedFS runs on the same machine. Objects are encrypted, and the thread counts are the defaults: 1 per server for a backup, and 4 for a restore.

| Setup | Commit | Backup, s | MB/s per server | Restore, s | MB/s per server |
|---|---|---|---|---|---|
| Three servers on 12 vCPUs of an idle machine; 15 million keys, 1.7 GB | `d69fb11e` | 36.3, 33.3 | 16, 17 | Unknown: the script's timeout of 85 s ended both runs | |
| One server and the store on 2 CPUs of a busy machine; 3 million keys, 340 MB | `91b47f5f` | 22.4, 16.4, 17.5 | 15, 21, 19 | 15.7 | 22 |

Between the two, encryption became eight times as fast; it had been 9 of the backup thread's 25 stack samples. The first row was not repeated, and more threads were not tried. In the second, the server used 3.6 µs per key for a backup and
6.6 µs for a restore. At that cost the goals need 3 and 9 cores.

## Faults, tried once by hand

The restored keys and values were compared, except for the full backup in the first row, whose keys were only counted. `checks/bugs/backup/s3-backup-survives-failures.py` repeats a shorter sequence.

| Fault | Result |
|---|---|
| The store is killed for 10 minutes during a continuous backup, and a full backup starts meanwhile | Both waited, and were complete within 2 s of its return. |
| A worker is killed during a backup of 100,000 keys, with a range of two objects | It ended 7 s later. |
| The coordinator, or a worker, is killed during the load of a restore | It ended 13 s later for the coordinator. Neither needed a command. |
