# Routing by SLOTS, down to the event loop

**Problem.** RESP reached about half of the Java client's rate, and the target is 80%. A connection's loop coordinates its transactions, so most calls to shards were remote.
[Forwarding](resp-overload.md#routing) saved no message. Only the client can, and `SLOTS` now tells it the leaders.

## Reaching the leader's loop

| Option | Verdict |
|---|---|
| A port for each loop | It breaks the fixed port layout. |
| A command that moves the connection | Its tokens, quotas, parser and unsent replies belong to one loop. |
| **`SLOTS` says whether this connection's loop leads each shard** | Chosen. The server keeps no state. A client connects again until it is, which takes about as many attempts as the server has loops. |

The driver reads `SLOTS` twice a second, and has its connections by shard. At 1,000 servers that reply has thousands of rows, and a real client should read it less often.

## What went wrong first

- **All connections went to the leading loops.** Those were 97% busy, with 12.5 µs a payment in the kernel, while the twelve other loops were 12 to 19% busy. Now only shared connections seek the leader's loop.
  A pooled one carries one command a packet, so it is cheaper on whichever loop of the leader's server it reaches.
- **Routing shrank the batches.** The arrivals of a millisecond had shared one connection, and were now spread over six. The run had 2.0 segments a payment. So while a shard's shared connections have eight
  transactions in flight, the driver starts new ones in batches of 2 ms. That wait counts as latency.

## Results

**The target is missed: RESP saturates at about 60% of the Java client's rate.** These are single runs of 5 s steps on 12 idle cores, with six loops, six shards and four client threads.
The vCPUs waited under 1.2 s for the host, and every audit passed.

| Commit | Client | Most committed a second | Server CPU, µs | Busy share of leading and other loops | Segments a payment |
|---|---|---|---|---|---|
| `06551255` | RESP, all connections to the leading loops | 120,000 | 76 | 96%, 12 to 18% | 1.30 |
| `8fa786c6` | RESP, with both corrections | 126,000 | 81 | 87%, 27% | 1.07 |
| `3fbef9ab` | Java | 213,000 | 48 | 89%, 18% | 0.43 |

The first two commits are on side branches, with [inactive switches](../experiments/packet-switches.patch). The servers changed between them too, so the corrections show **no clear gain**: they moved work
to the idle loops, and the 12 cores then bound. No step of either RESP run met the SLO, from 100,000 and 110,000 a second on. **No run without routing was timed on these cores,**
so routing's own gain is still the [earlier experiment's](resp-overload.md#routing) 15 to 32%.

On four shared CPUs, a routed run with a killed and restarted server passed its audit, and no payment failed during the failover.

The adapter itself is about a fifth of a loop's time: the parser 4%, the scheduler 4%, the table of tokens 3%, and key queues 2.5%. It was not changed.
