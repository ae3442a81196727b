# With six loops, payments met the SLO for a minute at 170,000 a second, and sustained no rate that was tried

The target is 240,000 payments a second for five minutes. **It is missed, and these runs do not even confirm the [earlier 120,000](sustained-flat-path.md):** no rate below 130,000 was tried.

The servers of `d019e2ef` (three loops) and `3fbef9ab` (six loops) alternated on 12 vCPUs of one otherwise idle 32-vCPU AMD EPYC VM. Both had six shards, and the generator of `3fbef9ab` with four client threads.
Each miss of the new build lowered the rate by 20,000. Every run is listed in order, every audit passed, and the generator was never a limit.

```sh
bin/bench-suite sustained -- --rate 170000 --client-threads 4
# For d019e2ef, append: --server-launcher OLD/bin/probekv --loops 3 --shards 6
```

| Offered/s | Servers | Missed after, s | p99 of each minute, ms | Failed | CPU, µs | Worst seconds: p99 in ms, at second | The vCPUs waited, s | Seed |
|---|---|---|---|---|---|---|---|---|
| 170,000 | `d019e2ef` | 1 | **96.8** | 18,970 | 61 | 174 at 2 | 1.1, with a short run before it | 1975776575 |
| | `3fbef9ab` | 94 | 30.9, **67.6** | 0 | 62 | 162 at 11, 160 at 91, 159 at 90 | 1.7 | 2145176443 |
| 150,000 | `d019e2ef` | 2 | **186.6** | 1,413 | 63 | 201 at 3 | 0.4 | 978550867 |
| | `3fbef9ab` | 120 | 19.2, **50.2** | 0 | 71 | 140 at 120, 119 at 112, 111 at 119 | 13.3 | 1515081160 |
| 130,000 | `d019e2ef` | 6 | **106.2** | 1,072 | 73 | 138 at 6 | 0.2 | 2056458606 |
| | `3fbef9ab` | 187 | 14.0, 17.8, 18.8, **403.7** | 9,658 | 80 | 950 at 188, 510 at 187 | 27.0 | 628364029 |

## Findings

- **The first minute is much better.** The old build misses all three rates within seconds, and the flat data path had missed 140,000 after 19 s. The new one met 170,000 for a minute.
- **Late stalls still decide.** The first two misses came after about 19 and 20 million payments with the warm-up, and the third after 26 million. That suggests a merge, but no run was traced.
  The slowest group transfers were less than twice as slow as the checkouts, so locks were not the cause.
- The last two misses coincide with waits for the host, whose timing within the runs is unknown. The first does not.
- **CPU at a fixed rate did not fall:** 80 µs against 73 at 130,000 a second. [Six loops](../decisions/loop-per-replica.md) use about 10.4 of the 12 cores at all three rates, so a merge may have had
  to compete with them. The comparison with three loops on the same build was disturbed by the host, and is open.
