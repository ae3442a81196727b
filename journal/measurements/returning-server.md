# A resume slows the other servers, and recompilation explains only a part of it

The target is no second with a p99 over 50 ms when a paused server resumes or a killed one restarts. **It is still missed, and nothing was changed for it.** Every audit below passed.

## Three servers with one CPU each

The machine was shared, and each row is one run. The servers had one loop each, and were pinned to their CPUs after the load. Server 3 paused three times for 5 s, and led shards only before the first.

```sh
probekv bench --customers 50000 --warmup-seconds 25 --heap-mb 1024 --loops 1 --client-threads 1 --rate 8000:30 \
  --fault 1:pause:3,6:resume:3,11:pause:3,16:resume:3,21:pause:3,26:resume:3
```

| Variant | p99 in the second of each resume, ms | Worst other second after the first resume's two, ms |
|---|---|---|
| Default | 305, 72, 57 | 28 |
| No uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 130, 90, 86 | 78 |
| C2's threads at nice 19 | 112, 43, 46 | 115 |

The threads' CPU time was sampled four times a second in the default run.

- **The cost is on the servers that kept running.** The second and third resume involve no leadership, and the median rises too. So the first guess, stale requests that the resumed server executes, is at most a part of it.
- After the first resume, the other servers' compiler and sweeper threads took up to half of their CPU, and each loop fell from about 100 ms in 250 to 62. The later resumes still had 70 to 90 ms of C2 on one of them.
- Their log threads rose from 30 to 45 ms in 250 to 50 to 60, presumably for the reads of old entries.
- **Wrong guess: deoptimization is the whole cause.** Without uncommon traps, every resume still missed. The lower priority helped twice, but that run's other seconds were too noisy to tell.

## The first burst and the compilers

Three servers with one loop each shared three CPUs of a busy machine, at 12,000 payments a second. Server 3 paused three times for 3 s, and led shards only before the first.

```sh
probekv bench --customers 50000 --warmup-seconds 25 --heap-mb 1024 --loops 1 --client-threads 1 --cpus 11-13 --rate 12000:25 \
  --fault 1:pause:3,4:resume:3,10:pause:3,13:resume:3,19:pause:3,22:resume:3
```

**The first resume discards the hot code of all three servers.** In one logged run, each running server lost about 30 C2 methods within 0.5 s, and the resumed one over 70. They include `PeerConnection.channelRead`, `LogSender.sendEntries`
and Netty's outbound buffer, whose branches for stale terms and full sockets had never run. In that half second the compilers took about 0.6 s of the 1.5 s of CPU, and the reads of old entries 0.1 s. The loops waited for a CPU half of the time.

| Variant | p99 in the second of the first resume, ms | Of the second | Of the third |
|---|---|---|---|
| Default | 82, 123, 113, 143, 99, 87 | 59, 52, 36, 74, 70, 35 | 16, 198, 27, 25, 23, 26 |
| `CatchUpPacer` keeps 128 KiB of credit instead of 1 MiB | 35, 128, 90 | 25, 20, 36 | 13, 27, 34 |
| 32 KiB of credit, batches of 32 KiB, a window of 256 KiB | 684, 71, 207, 183, 51, 80 | 33, 19, 33, 21, 9, 14 | 10, 9, 15, 15, 11, 8 |
| C2's threads in `SCHED_IDLE` | 170, 170, 84 | 33, 27, 46 | 46, 21, 26 |
| The last two together | 88, 23, 57 | 18, 28, 15 | 36, 25, 8 |
| No credit is saved before a catch-up ([patch](../experiments/catch-up-credit.patch)) | 101, 98, 92 | 22, 39, 46 | 14, 22, 18 |

The variants alternated, except the last, whose runs followed each other. Four of the 24 runs also exceeded 50 ms in a second without a resume.

**A smaller burst helps the later resumes, and no variant fixes the first,** which is the usual one in production. None was merged. The two smaller limits also cap a group's catch-up at about 10 MB/s or less, by calculation,
which a busy shard can exceed. The patch has no such cap, but no test of its own, and its gain is near the noise.

Not tried: a warm-up that includes a failover, a full socket and a catch-up, so that those branches are compiled from the start. Nor servers with spare CPUs for their compilers, or a restart.

## Twelve idle CPUs at 72,000 payments a second

Two clusters ran at once, each with four CPUs for its generator, after 12 s of warm-up. All six runs exceeded their time limit, so only two printed results, and none for the restart.
The build still polled for urgent work too often, which cost about a tenth of its capacity. The first pause preceded the failure detector's learning.

| The servers' CPUs | First pause, of 3 s | Second pause | Second resume | Failed payments | Time for which the vCPUs waited for the host |
|---|---|---|---|---|---|
| Shared | 8 s outside the SLO | Outside it until the run's end, 3 s after the resume | | 20,425 | 48 s |
| Four for each | 14 s | 1 s | p99 56 ms | 74,290 | 2 s |

**So at 60% of the sustained rate, an early pause can fail payments.** The earlier runs without failures had 49,000 a second and a learned detector. This needs a repeat on the final build.

## The capacity warning of `status`

With one CPU each, the loops were 61% busy at 9,000 payments a second and 67% at 15,000. A pause of 6 s failed no payment at the first rate, and 7,915 at the second, although two servers then committed 26,000 in one second.
The warning starts at 74%, so it would not have appeared. Utilization grew with the fifth root of the load here, not the square root that it assumes, partly because the loop shares its CPU with all other threads.
Two points from one configuration did not justify another threshold. A better signal would be the work outside waits and batching overhead, for each commit.
