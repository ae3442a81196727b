# The benchmark's RESP driver

## Problem

The driver chained transactions: one's commit and the next one's first read were one pipeline on a pooled connection.
With tokens, the server runs the commands of one connection concurrently, so a connection can carry many payments.

## What may share a connection

Replies still come in order. If B's read waits for A's lock, and A's next reply is behind B's on the same connection,
A never commits, and no server sees a cycle. This was found on paper while porting. The server now ends such a wait after
200 ms, but that would be a payment's whole latency budget.

So the driver shares connections only among transactions that read at most once, and no contended key: checkouts,
refunds and one-shot payments. A cycle among those needs two simultaneous collisions of uniform customers. Transfers,
settlements and plain `GET`s take a pooled connection. The arrivals of one millisecond use the same shared connection,
and all commands of a turn are one write. This replaced chaining and its hand-written pool with Netty's `FixedChannelPool`.

## Measurements

Three servers with two loops each, 200,000 customers, 8,000 payments/s for 6 s, alternating on one cluster. The 32-core
machine had a load average near 50 and the servers were still warming up, so only the CPU times mean much. Every audit passed.

| Driver | Server CPU per payment, µs | Generator CPU, µs | p50, ms |
|---|---|---|---|
| Java client | 509, 463, 425 | 160, 127, 121 | 2.5, 3.7, 3.4 |
| RESP, shared connections | 526, 493, 487 | 104, 114, 134 | 5.4, 5.2, 5.3 |
| RESP, `--resp-no-chaining` | 629, 456, 556 | 149, 123, 135 | 3.2, 8.9, 4.2 |

Sharing saved 16% and 12% of server CPU in two rounds, and cost 8% more in the round where the pooled run stalled and so
batched. It adds 1 to 2 ms to the median, because a read's reply waits behind earlier commits. A batch grows with the rate, so
the gain should too; that is not measured here. Chaining was not measured on the new commands.
