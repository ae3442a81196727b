# On a busy machine, the feed's p99 is 108 ms and a standby lags under 0.4 s

**The targets were not tested at their rates:** 240,000 commits a second for the feed, and 60% of the sustained rate for a standby.
These runs used 12 of 32 vCPUs, while other builds kept the machine at a load of 58 to 98. Every run is listed, and all are of one build shortly after `978f29e4`.

## Feed

`FeedRate.java` sent 80,000 commits a second, each with a payment's four writes on one shard, to three servers on 8 vCPUs. Four partitions received
80,002 a second for 12 s, with a delay of 62 ms at p50, 108 ms at p99 and at most 163 ms. That is one run, and the polled feed was not run beside it.

## Standby

Each cluster had three servers on 4 vCPUs, the link had a round trip of 50 ms, and both clusters shared one disk.

```sh
SERVER_CPUS=0-3 STANDBY_CPUS=16-19 LINK_CPUS=26 GENERATOR_CPUS=27-29 LOOPS=1 HEAP_MB=1024 \
  bin/bench-standby on --rate 20000 --customers 200000 --warmup-seconds 25 --seconds 15
```

| Standby | Primary's CPU a payment, µs | Payments' p50 and p99, ms | Median and maximum lag, ms | Promotion, s |
|---|---|---|---|---|
| Off | 105.5 | 6.9, **51.7** | | |
| On | 105.5 | 15.8, **103.8** | 169, 343 | 2.2 |
| On | 117.0 | 7.7, 34.7 | 146, 224 | 2.1 |
| Off | 115.9 | 3.6, 17.0 | | |

Every audit passed, and both promotions were lossless. The first two runs missed the SLO.

**The payments' latency doubled with the standby in both pairs.** The shared disk may be the cause; that was not tested. Equal CPU does not show that the cost is under 10%,
because the slower runs also had larger batches: 1.9 and 2.4 messages a payment, against 2.5 and 2.9.
