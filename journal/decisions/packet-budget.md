# A packet budget replaces the packet gap

**Problem.** On twelve eight-core machines, round trips grew from about 8,000 packets a second per server, and servers sent 18,000 to 50,000. Each had 186 connections: six loops, each with
11 peers and 20 client threads. The [gap](packets.md) followed Raft round trips, which include a sync and a busy loop. So on one machine it tripled the median from ten servers on, and on the fleet it
was spread over too many connections to bound anything.

## Rules

| Rule | Replaces |
|---|---|
| `PacketPacer` counts the server's packets every 50 ms, and keeps the shortest gap that holds 10,000 a second. | A gap of the round trips' lower quartile, from ten servers on |
| The gap is at most 0.25 ms for each server beyond three, and 5 ms. Direct lock steps end it. | A limit of 10 ms |
| From seven servers on, all loops share a peer's connection. | Sharing above two servers per loop, which twelve servers of six loops just missed |
| From then on a client's first connection reports one loop, so the client opens no other. The server spreads those over its loops, and forwards direct locks. | A connection for each loop. Clients of 1.1.0 follow the new rule unchanged. |
| A client that is told of a gap sends one packet after each of the server's. | A packet for each turn of the client |
| A turn reads about 2 MiB, in equal shares from the sockets with a backlog. | Up to 1 MiB from each socket, which gave turns of seconds at 400 servers |

**Cost at 1,000 servers.** One atomic increment a packet. A server has one connection for each peer that it talks to, and at most 8,192 plus one for each client thread.
Sparse connections cannot share packets, so above the rate the gap stays at 5 ms, and delays only the busy ones.

## What a gap costs

One warm cluster of 12 one-loop servers on 24 cores, zones 2 ms apart, 20,000 payments a second, a fixed gap changed every 3 s ([patch](../experiments/turn-pacing.patch)). One run. Packets are one server's TCP segments, on 17 connections.

| Gap, µs | 0 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|
| p50, ms | 5.7 | 5.9 | 7.5 | 10.2 |
| Packets a second | 10,700 | 9,700 | 7,800 | 6,000 |
| CPU a payment, µs | 528 | 509 | 485 | 439 |

Without a gap, twelve servers have the 5.7 ms of nine. The budget is therefore just above this load's data packets.

## With the budget

`8b65ccb0`, 12 two-loop servers on the same 24 cores, 48 shards, zones 2 ms apart. One run, in which the vCPUs waited 23 s for the host. The audit passed. Packets are `packets_sent_total` of one server, in samples of 3 s.

| Offered a second | 20,000 | 60,000 | 100,000 |
|---|---|---|---|
| Packets a second | 9,100 to 9,600 | 9,700 to 10,100 | 6,200 in a stall, then 10,000 |
| Gap, µs | 0 to 11 | 728 to 903 | 0, then 1,020 |
| p50 and p99, ms | 7.3 and 25, then 6.6 and 14 | 14.1 and 73 | 21.9 and 344, with 10,548 failed |

The samples were matched to the steps by time. The rate is flat, but the 24 loops and their other threads used 20 of the 24 cores from 60,000 on, so this run shows no gain in capacity.
More loops were not timed. Of seven three-loop servers, the first had 7 accepted connections from its peers and two client threads, with the new client and with that of 1.1.0, and both audits passed.

## Three servers get no pacing

The same patch on three servers and 12 cores, at 90,000 payments a second beside 60 closed-loop clients of group transfers. Two runs, in which the vCPUs waited 16 s and 3 s for the host.
All rows but the last also have syncs every 500 µs and, unless they name `turn` alone, at most one log entry every 500 µs. A dash is a phase in which the disk stalled.

| 3 loops, 9 shards | CPU a payment, µs | In the kernel | Turns a second | Packets a second | Group transfers a second |
|---|---|---|---|---|---|
| Entries every 500 µs | 113, 113 | 26, 26 | 12,700, 14,300 | 41,200, 43,300 | 1,665, 2,043 |
| And a gap of 200 µs | 114, - | 24, - | 12,300, - | 36,000, - | 1,966, - |
| And a gap of 500 µs | 112, 116 | 22, 21 | 13,700, 13,900 | 28,000, 25,400 | 1,751, 1,685 |
| And turns of at least 150 µs | 108, 110 | 24, 24 | 9,600, 10,000 | 42,100, 39,400 | 2,292, 2,031 |
| And turns of at least 300 µs | 109, 111 | 21, 21 | 5,700, 5,400 | 29,700, 26,600 | 1,555, 1,128 |
| And polling for 100 µs before sleeping | 118, 119 | 28, 30 | 17,200, 21,700 | 42,200, 47,700 | 1,952, 1,886 |
| Only `turn`, at least 200 µs | 110, 105 | 21, 23 | 7,500, 8,900 | 34,800, 39,400 | 1,214, 1,946 |
| No pacing, syncs every 1,000 µs | -, 112 | -, 26 | -, 14,300 | -, 47,800 | -, 1,925 |

**The guess that pacing would save a third of the loops' time was wrong.** Halving the packets or the turns saved at most 6%, and the longer settings cost group transfers. A loop with spare time spends it
on small turns, but a busy one batches by itself, so no setting raises the peak. Deferring a follower on three servers changed nothing measurable (110 and 112 µs; 91 and 94 with two loops). The [number of loops and shards](loops-and-shards.md) matters far more.
So the packets of three servers still grow with their loops.

## Rejected

| Option | Why |
|---|---|
| Also lengthen the gap while round trips show a standing queue | Simulated, 12 servers whose packets cost 200 µs, at 4,000 and 8,000 payments a second: p50 63 and 91 ms with it, 64 and 90 without. A budget of 2,000 gave 79 and 106. That model merges queued packets, and its clients keep no gap. One seed. |
| Measure the one-way delay with timestamps in frames | It would exclude the sync, and adapt to the network. But one machine cannot test it, and the rate would follow the load. |
| One network thread for each server | Two more hand-offs on every hop. A shared connection has them too, so small clusters keep one for each loop. |
| One connection for all threads of a client | With ten clients of two threads, 21 connections instead of 31, or about 0.5 ms a hop. It needs a hand-off in the client, and `--client-threads 1` has the same effect. |
| Forwarding a shared connection's requests to their shard's loop | It would keep the coordinator beside its first shard. But it needs flow control between loops, and takes as many hand-offs. |

**Prepares for shards with one leader** needed no change. Those of one turn share a packet, and the entries of a loop's turn share a log batch and each follower's packet.

**Not run on separate machines.** The rate of 10,000 comes from their echo measurements.
