# 400 and 1,000 servers in the simulator

The question was what limits a large cluster, before renting one. Everything here is simulated, with
seed 1 and one run each: production nodes with two loops, two shards per server, 1 ms between any two
servers, the fleet's accounts, and infinitely fast CPUs. Messages are those between servers; a
server's rate counts both directions. They are messages, not packets.

```sh
export PROBEKV_JAVA_OPTS=-Xmx20g
bin/simulate fleet --servers 400 --balance-seconds 40 --kill-zone
bin/simulate fleet --servers 1000 --balance-seconds 20
bin/simulate fleet --servers 400 --grow-seconds 360 --balance-seconds 0 --rate 15000
```

No payment failed in these runs, and every audit passed.

| Idle | 400 | 1,000 |
|---|---|---|
| Median server, messages/s | 161 | 160 |
| Median server, peers | 4 | 4 |
| Busiest server (the placement leader), messages/s | 558 | 575 |

The next table gives one second of load before balancing, then one after it.

| 150,000 payments/s | 400 | 1,000 |
|---|---|---|
| Messages per payment | 19.6 → 16.9 | 23.0 → 18.9 |
| of which Raft | 10.9 → 10.5 | 12.9 → 12.1 |
| of which locks and commit | 6.3 → 6.3 | 6.3 → 6.4 |
| of which outcome collection | 2.4 → 0.1 | 3.8 → 0.3 |
| Median server, messages/s | 11,931 → 11,264 | 5,017 → 4,608 |
| 99th percentile | 39,953 → 29,651 | 24,672 → 17,844 |
| Busiest server | 78,818 → 66,550 | 75,872 → 67,468 |
| Busiest server without Raft | 50,427 → 45,047 | 52,084 → 44,894 |
| Replica moves in between | 233 | 496 |

## Findings

- **Placement cannot fix the top merchant.** The busiest server keeps 45,000 messages a second with
  nearly every peer, at either size: a prepare, a vote and a decision per credit. The preliminary
  studies put one core at 10,000 to 20,000 messages a second. This needs relays or striping.
- **Outcome collection asks shard pairs, in bursts.** The samples above catch it unevenly, so most of
  their difference in messages per payment is not due to balancing. Averaged over the balancing time, at
  15,000 payments a second, each server sent 87 such messages a second at 400 servers and 60 at 1,000.
- **The outlier rule halved the moves** at 400 servers, from 466 to 233. The busiest server was the
  same: 66,208 messages a second without the rule, 66,550 with it.
- **Loss of the placement leader's zone**, at 400 servers and 15,000 payments a second: p99 was 733,
  1,906 and 1,950 ms in the first three seconds and 11 ms in the fourth. No replica moved in the eight
  seconds observed.
- **Growth from 3 to 400 idle, empty servers** reached 800 shards in 272 s and settled by 332 s after
  730 moves. The median server has 6 replicas and the fullest 12, since shard widths differ.
