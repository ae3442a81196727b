# The load generator offers 500,000 payments a second from 11 cores

The next commit path should carry several times today's rate, and nobody knew whether the generator could offer that. The
only figure, 1.9 µs a payment in [the method's entry](../decisions/benchmark-method.md), left out the client library.
Nothing in a report told a slow generator from a slow cluster.

**No figure here is a payment rate.** Nothing was locked or stored.

## How to measure it

| Option | Verdict |
|---|---|
| A target that only formats keys | It omits the client and the system calls, which turned out to be three quarters of the cost. |
| A switch in the server that skips the work | It gives wrong answers, so it must not be reachable from a server's configuration. |
| Many generators against a large cluster | It measures the cluster first. |
| **A responder process in `probekv-bench`** | Chosen. The real client, sockets, histograms and ledger run unchanged. |

The responder has three listeners and twelve shards, so each client loop opens twelve connections, as to three servers with
four loops. It returns attempt identities, so transfers use direct lock requests. Its report has its own field names and no
audit. It does not imitate latency, deadlocks, retries or the feed. With a real cluster more payments are in flight, so
garbage collection costs somewhat more than here.

## One client loop

Two CPUs for the generator and one for the responder, with 8 to 14% steal, so only the CPU times are usable.

| Load | 30,000/s | 50,000/s | Most answered |
|---|---|---|---|
| `payments`, one loop | 23.6 µs | 16.9 µs | 77,444/s at 13.8 µs |
| With TLS and `runIdempotent` | 30.4 | 20.9 | 62,564/s at 19.5 |
| `payments`, two loops | 39.0 | 27.8 | all of 90,000/s, at 18.8 |

A CPU profile at 50,000/s, without the compiler and the start-up:

| Part | Share |
|---|---|
| The client library and its codec | 43% |
| System calls, which on loopback include the delivery | 26% |
| Netty | 5% |
| The benchmark: arrivals, keys, records, ledger and histograms | 23% |
| Garbage collection and the rest | 3% |

**The limit was the default thread count, not the code.** By extrapolation, three client loops end near 230,000/s, and one arrival thread,
at 2.3 µs a payment, near 430,000/s. The defaults are now one loop per 50,000/s, on at most three quarters of the CPUs, and
one arrival thread per 150,000/s. Up to 150,000/s nothing changes, because more loops send smaller batches: two loops cost
65% more CPU than one at the same rate, and the responder's CPU doubled.

The first suspects were the shared atomic histograms and the ledger's 16 fee accounts. By estimate, the busiest cache line is
then 10% occupied at 500,000/s, and all of them add 1 to 2 µs. Per-thread copies were not built. The runs below needed none.

## Sixteen cores

`dfcc43eb` on an otherwise idle 32-vCPU AMD EPYC VM, with the responder on twelve other CPUs. Each is a single run. The vCPUs
waited 1.0 to 5.7 s for the host in a whole run.

`bin/bench-suite generator` uses 12 client loops and 6 arrival threads at every step, since its highest is 850,000/s:

| Offered/s | p99, ms | Own delay p99, ms | µs each | Cores | With TLS and `runIdempotent`: p99, own delay, µs |
|---|---|---|---|---|---|
| 100,000 | 1.2 | 0.5 | 88.3 | 8.8 | 4.1, 1.3, 109.8 |
| 300,000 | 3.0 | 0.9 | 41.3 | 12.4 | 11.8, 5.8, 42.7 |
| 500,000 | 6.1 | 2.3 | 25.9 | 13.0 | 18.7, 8.2, 26.2 |
| 600,000 | 7.6 | 3.2 | 21.8 | 13.1 | 24.0, **11.2**, 22.1 |
| 700,000 | 10.4 | 4.6 | 18.9 | 13.2 | **116.5, 98.4**, 19.1 |
| 850,000 | 24.7 | **20.2** | 15.8 | 13.4 | **collapses to 189,643/s** |

Five minutes at 500,000/s, which are 150 million payments, ran with the defaults for that rate (10 loops, 4 arrival threads)
in a 2 GiB heap. Every minute answered all arrivals, with a p99 of 5.5 to 5.9 ms, an own delay of 2.2 to 2.4 ms, and 21.5 µs
each on 10.8 cores. The live heap was then 48 MiB.

```sh
PROBEKV_JAVA_OPTS='-Xms2g -Xmx2g' taskset -c 16-31 bin/probekv bench --target responder --cpus 0-11 --warmup-seconds 30 \
  --rate 500000:60,500000:60,500000:60,500000:60,500000:60
```

- At 500,000/s the generator and the responder already use 6 ms of the SLO's 50, and 19 ms with TLS and `runIdempotent`.
- Beyond about 700,000/s, **the client library is the limit**. Past its limit it collapses instead of levelling off, since
  the waiting calls make each one more expensive: 75 µs at 850,000/s with TLS. The cause of that cost was not profiled.
- The feed's consumer is one thread, and took 5.1 µs a payment at 6,000/s on a busy machine. If that holds at higher rates,
  **`payments-production` is limited near 180,000/s** until the consumer decodes in parallel. The report then says so.

## Saying when it is the limit

| Signal | Verdict |
|---|---|
| CPU use of the process or of a loop | Useless. Loops batch by themselves: they used 12.4 cores at 300,000/s and 13.2 at 700,000/s. |
| Lateness of the arrival thread | It misses the client's loops, which saturate first. |
| **Time from the scheduled arrival until a client loop starts the call** | Chosen. One arrival in 100 also submits an empty transaction, which passes the call queue and sends nothing. |

The threshold is a p99 of 10 ms, a fifth of the SLO. It also fires when the host withholds the generator's CPUs, which is
right, and when an overloaded cluster keeps the loops busy with failures, which blames the generator too early.

## Memory

The ledger and the audit depend only on the accounts. What grew was the unfinished transactions: a heap histogram with a
paused responder showed 2.8 KB each, so the fixed limit of 250,000 needed 700 MB whatever the heap. That limit is also only
0.5 s of arrivals at 500,000/s, so any failover would have failed payments in the generator. It is now 250,000 or 2 s of
arrivals, whichever is more, within half of the heap.

With a 384 MiB heap, 100,000/s offered to a cluster on three CPUs, and all servers paused for 20 s:

| Generator | Result |
|---|---|
| `d019e2ef` | `OutOfMemoryError` after 3 s |
| Now | It ended with 3.0 million arrivals unsent, resolved 75 unknown outcomes, and passed the audit. |
