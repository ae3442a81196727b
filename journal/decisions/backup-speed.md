# A backup to S3 takes the CPUs that its server can spare

One thread on each server read a page, compressed it, and now and then waited for an upload. That moved 17 MB/s, and the goal is 100 beside payments.

## Where the time goes

One server, SeaweedFS and the command shared 4 vCPUs of a busy machine, with 7.5 million keys in 840 MB that do not compress. CPU seconds are from one sampled
run each, and repeats differed by up to 50%, so only the large differences mean anything.

| Backup | Before, 4 threads | After |
|---|---|---|
| Reading RocksDB | 6.0 | 4.7 (unchanged code) |
| Zstandard | 2.9 | 2.1 (unchanged code) |
| Encoding pages and objects | 1.8 | 0.3 |
| Encryption | 0.9 | 0.6 |
| Signing and uploading | 2.3 | 2.1 |
| The loop and the client, which pass the page on | 4.1 | About 3.5 |

A core therefore moves about 55 MB/s, and the goal needs two. With one thread the backup took 33.9 s, and with four 11.8 s. So concurrency is most of the gain.

| Restore | Before | After |
|---|---|---|
| Download twice, decrypt, decode and encode | 9.8 | 6.9 |
| The client | 2.0 | 1.2 |
| The replica: loop, write buffer and sorted runs | 13.7 | 13.0 |
| The JIT compiler, in a new process | 5.4 | 5.7 |

## How many threads

| Option | Assessment |
|---|---|
| A fixed larger number | Takes three cores of a server that may have two. |
| Batch priority | A lane gets a tenth of the time beside payments, whatever is free. |
| `nice 19`, as for merges | These threads run Java code, so one that waits for a CPU delays every safepoint. The threads that they start would inherit it. |
| A limit on active pages that follows the server's load (chosen) | It never falls below the earlier single thread. It reads two local numbers ten times a second, and sends nothing. |

A thread holds no permit during its upload, so a slow object store does not idle the CPUs. That replaced the reading ahead of one page.

## Tried, or not built

- Pages of 2,000 keys instead of 10,000 would shorten the loop's turns, but took 30 and 35 CPU seconds against 19 and 30.
- Batches of 96 KiB instead of 256 KiB stay within the reused buffers. Alone they took the client from 1.9 to 1.2 s, and the loop from 7.3 to 6.7 s.
- Ingesting table files would save most of the replica's 13 s. Every replica would have to fetch them outside the log, and the key filter, the expiry
  partitions, the feed and named snapshots would each need a second write path.

## Result

**Both goals are missed.**

Three servers share 12 vCPUs of an idle AMD EPYC machine. SeaweedFS has 8 others, and keeps its files in memory. There are 11 million keys in 1.26 GB, encrypted.
The commits alternated, and every audit passed. Times include the command's start, and the servers' first compilation of this code.

```sh
PAYMENT_RATE=60000 OLD_RECORDS=10 BACKUP_LOCATION=s3://backups/b bin/bench-backup restore --heap-mb 2048 \
  --server-option s3-endpoint=http://127.0.0.1:10900 --server-option backup-key-file=backup.key
```

| Measure | Before, `f6026928` | After, `ec88cfb5` | Goal |
|---|---|---|---|
| Backup of an idle cluster, s | 23.3, 20.9, 18.6 | 9.7, 9.9, 8.8 | |
| The same in MB/s, for each server's third | 18, 20, 23 | 43, 42, 48 | |
| Backup beside 60,000 payments/s, of 1.34 GB, s | Not measured | 17.2, 18.8, 15.3 | |
| The same in MB/s, for each server's third | | **26, 24, 29** | 100 |
| p99 of those payments, ms | | 28.8, **51.5**, 19.9 | 50 |
| Restore, s | 13.9, 14.3, 14.0 | 13.1, 14.1, 12.4 | |
| The same in MB/s that each server stores, which is all of the data | 91, 88, 90 | **96, 89, 102** | 150 |
| The same in MB/s, for each server's third | 30, 29, 30 | 32, 30, 34 | |

One of three runs missed the SLO. No run had those payments without a backup, so the backup's share of that is unknown. The restore's gain is within the noise.

I expected about 100 MB/s on the idle cluster. The likely cause is the limit itself: it allows 3.2 of a server's 4 CPUs, halves at each excess, and counts the JIT
compiler. That was not verified, and a longer backup was not tried. Beside payments, 100 MB/s would need two of the four CPUs, so it needs a cheaper page, not more threads.
