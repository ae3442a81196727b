# Three loops and six shards on 12 cores

**Problem.** A local cluster on 12 cores had three loops and nine shards. Each further shard makes more payments use two, and each loop that leads one adds connections whose turns are nearly empty.

## Before the flat data path

90,000 payments a second beside 60 closed-loop clients of group transfers, with one `fdatasync` and no pacing ([patch](../experiments/turn-pacing.patch)). One phase of 3 s each, from runs in which the vCPUs waited under 3 s for the host.

| Loops, shards | CPU a payment, µs | p50, ms | One server's packets a second | Group transfers a second |
|---|---|---|---|---|
| 3, 9 | 112 | 6.5 | 47,800 | 1,925 |
| 2, 6 | 88 | 7.2 | 20,700 | 1,538 |
| 3, 3 | 67 | 5.4 | 14,400 | 2,012 |
| 1, 3 | 58, but only 75,000 a second | 205 | 2,400 | 300 |

**Two loops were the guess, but they make hops longer.** The gain comes from fewer leaders. A loop that only follows takes the followers' work off the leaders' turns. Three shards would
limit a server to one leading loop, which was near saturation here.

## With it

`8b65ccb0`, one run a row, every audit passed. Cells are commits a second, p99 in ms, and µs a payment.

```sh
taskset -c 16-31 bin/probekv bench --cpus 0-11 --heap-mb 2048 --loops 3 --shards 6 --client-threads 3 --warmup-seconds 0 \
  --rate 0-100000:15,100000:3,130000:6,160000:6,190000:6,220000:5,250000:4
```

| Loops, shards | At 130,000/s | At 160,000/s | Most committed | Group transfers: committed, failed | The vCPUs waited, s |
|---|---|---|---|---|---|
| 3, 9 | 126,060, 540, 89 | 145,585, 616, 75 | 177,635 | 22,112, 41,782 | **27** |
| 2, 6 | 122,038, 829, 70 | 137,746, 601, 60 | 172,409 | 31,997, 32,241 | 0.4 |
| 2, 6 | 118,441, 616, 77 | 144,474, 731, 57 | 156,734 | 29,381, 34,938 | 0.3 |
| **3, 6** | **129,868, 44, 70** | 158,633, 197, 60 | 170,987 | 36,790, 27,390 | 0.3 |
| **3, 6** | 127,230, 402, 75 | 144,636, 450, 64 | 145,775 | 30,956, 33,125 | 0.6 |

Three loops with six shards is the default now. **The evidence is thin:** it alone met the SLO at 130,000 a second, in one of two runs, and the only run with nine shards was disturbed. Its highest rate is no higher.
After a failure, each survivor leads three shards instead of four or five; that was not timed. `probekv init` does not know the loops, and still creates twelve shards.

No run used more than about 11 of the 12 cores, and with six shards at most 9.9. Every run missed the SLO in the first 3 s at 100,000 a second, and the generator reported delays from 130,000 or 160,000 on.
So stalls or one saturated thread bind before the CPU does. Which was not found.
