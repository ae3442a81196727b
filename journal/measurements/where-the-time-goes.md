# Where a payment's time goes

## The question for 400 machines

On one machine, the servers' CPU limits the rate. Lira's 400 servers have 375 payments a second each, and earlier runs there
had a p99 of 55 ms with idle cores, but none timed a payment's phases, and none ran `d019e2ef`. Loopback has no per-packet
cost or slow machines, and 32 cores cannot hold 400 JVMs or 2 billion keys.

**At the full size, which phases make up the typical payment and the slowest 1%, and are the slowest caused by a few slow
machines, by hot keys, or by every hop?** The answer decides between cheaper hops, fewer hops, and avoiding slow replicas. The
number of peers of a server and the slowest of 400 machines are part of the question, so a smaller cluster cannot answer it.
One run does: 400 two-core servers and 100 two-core load generators, for about 20 minutes.
