# Fewer packets

On machines whose traffic goes through user-space tunnels, packets limit capacity before the loops do. A [packet budget](packet-budget.md) has since replaced the gap that is chosen here.

## Counts

Twelve one-loop servers in a network namespace, `payments` at 3,000/s, with striped counters. Totals are the kernel's
(`/proc/net/snmp` and `ss`); a temporary counter assigned each write to its most urgent message.

| Cause | Packets per payment |
|---|---|
| Requests and replies of clients | 3.62 |
| Raft appends and their replies | 3.05 |
| Prepares and votes | 1.42 |
| Bare TCP acknowledgements between servers | 1.29 |
| Decisions | 0.68 |
| Bare TCP acknowledgements with clients | 0.62 |
| Lock requests and grants | 0.22 |
| Raft heartbeats. There are no commit notices: the commit index travels with appends. | 0.06 |
| Outcome collection | 0.04 |
| Pings, clock readings and permits | 0.04 |
| **Total** | **11.05** |

Only 0.12 of the acknowledgements came from the kernel's timer. The rest fit Linux's rule of acknowledging every second
unanswered segment, which no socket option turns off. They fall only with the data packets.

## Options

The machine was shared with other builds at a load of 60 to 140, so real runs could not compare latencies. The options ran in
the fleet simulation instead, with a temporary model: Linux's acknowledgement rules, 80 µs per packet,
and no merging of queued packets. 21 servers, one seed, 2 to 3 s per rate. Cells are packets per payment, and p50 in ms.
*Delay* is the lower quartile of the Raft round trips' excess over their shortest time.

| Option | 2,000/s | 7,000/s | 11,000/s |
|---|---|---|---|
| None | 22.9, 22 | Overloaded: 6,364 committed, 713 | Overloaded: 7,429 committed, 758 |
| A gap of 0.75 delays between a connection's packets | 21.1, 21 | 13.2, 29 | 10.2, 42 |
| **A gap of one delay (chosen)** | 19.7, 22 | 10.7, 28 | 8.6, 32 |
| And decisions wait four delays for another packet | 19.8, 22 | 11.0, 33 | 9.2, 37 |
| The same, without gaps toward clients | 19.7, 22 | 11.8, 30 | 10.0, 37 |
| A gap of 1.3 delays, and waiting decisions | 15.7, 32 | 9.5, 40 | 7.9, 42 |
| A gap of two delays, which any input ends | 18.4, 25 | 10.7, 34 | 8.7, 38 |

On three simulated servers at 2,000/s, the chosen gap cut 10.9 packets to 4.6 and raised p50 from 21 to 24 ms.

- **A gap above one delay sustains itself**, because it lengthens the round trips that it is derived from.
- **Waiting decisions were a wrong guess.** In a real run they fell from 0.64 packets to 0.25, but the total did not fall. On
  400 servers a connection carries about two packets a second, so they would have nothing to share one with.
- **Ending the gap on input** aimed at strict alternation, which needs no bare acknowledgement. It cost as many data packets as it saved.
- **The gain is smaller where the kernel merges queued packets.** With merging in the model it was 22% at 8,000/s. In a real run
  behind `tc tbf` at 950 packets a second per server, with half the chosen gap, it was 7%.
- Serving both followers at once only after 100 ms instead of 20 saved 4% at low load and 1% under congestion. It was not kept.

## Other changes

| Change | Its own gain |
|---|---|
| Outcome collection waits 400 ms for another packet | 0.06 packets to 0.00 on 12 real servers. It grows with the number of shards. |
| One connection per pair of servers, instead of one per loop | 12 real servers with four loops: 10.6 packets between servers to 4.6. Both runs were starved of CPU, which batches by itself, so this overstates it. With one per loop, a reply usually took another connection than its request, and could not carry the acknowledgement. |
| The client turns quick acknowledgements off before it uses an idle connection | Two exchanges on a bare socket pair: 6 packets to 5 |

A shared connection costs each message one more hand-off between threads, and puts a peer's traffic on one loop. Small clusters
therefore keep a connection per loop. No variant has run on separate machines.

## CPU of the network path

A flight recording of one of three servers at 4,000 payments a second has no dominant entry. Socket calls take 13% of the loop's
samples, and no method of the codec more than about 1%. `strace` shows no failed or repeated call: 1.5 reads and 1.2 polls for each
write. Copying frames out of the socket's buffer is about 5% of the allocation. Fewer packets are what lowers this cost, so nothing
else was changed.
