# What the fixes of 1.3.0 cost a payment

Release 1.2.0 (`5931ab18`) and `3c973fdf` ran alternately on a 32-core virtual machine that ran nothing else. Each run is short, so it says nothing about a sustained rate.

```sh
taskset -c 16-31 bin/probekv bench --cpus 0-11 --client-threads 5 --warmup-seconds 20 --rate 80000 --seconds 25
```

| Build | p50, ms | p99 | p99.9 | Server CPU a payment, µs | The CPUs waited for their host, s | SLO |
|---|---|---|---|---|---|---|
| 1.2.0 | 3.0 | 16.2 | 60.5 | 128 | 3.6 | Met |
| New | 19.1 | 271.6 | 599.6 | 94 | 129.5 | **Missed** |
| 1.2.0 | 2.9 | 14.2 | 22.2 | 123 | 5.2 | Met |
| New | 3.2 | 12.0 | 38.0 | 107 | 1.6 | Met |
| 1.2.0 | 2.7 | 12.7 | 20.6 | 122 | 2.8 | Met |
| New | 3.0 | 9.7 | 16.0 | 106 | 0.6 | Met |

No payment failed, and every audit passed. The missed run coincided with a busy host, and its load generator was late too; 1.2.0 met no such host, so the runs do not show how it would have fared.
In the others, p50 rose by 0.3 ms, probably through the second `fdatasync`. The CPU figures are not like for like: 1.2.0 gives each shard of a local cluster its own loop.
