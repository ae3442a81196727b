# Resident memory grows because glibc keeps the peak of each thread's arena

Under the production load, resident memory rose by 7 MB a minute for 13 minutes, with a flat heap and flat direct buffers.

One server ran `payments-production` at 3,500 payments a second, with a pre-touched heap of 768 MiB and `--storage-memory-mb 128`. Each row is one run, on a busy machine.

| Resident MiB at | 90 s | 210 s | 300 s | After `jcmd PID System.trim_native_heap` | 330 s | 510 s | In the audit |
|---|---|---|---|---|---|---|---|
| Default | 1,135 | 1,179 | 1,183 | 1,103 | 1,141 | 1,186 | 1,247 |
| `MALLOC_ARENA_MAX=2` | 1,096 | 1,108 | 1,108 | 1,056 | 1,092 | 1,108 | 1,111 |

The JVM's own native memory was equal in both. So the growth is free memory that `malloc` holds, and no leak. Read threads allocate RocksDB's blocks, each in its own arena,
and the audit's many threads show that most clearly.

The server now trims the native heap once a minute. By the table, that returns about 80 MiB, half of which is back after 30 s. **No soak has run with it**, and a
server with 60 million keys and many misses still reached 4,138 MiB, about 450 more than its parts add up to.

Two arenas were flat and lower. They are not the default, because a compaction thread at the lowest priority would then share its arena's lock with the JVM's threads, and the effect on p99.9 was not measured.
