# A new transaction can wait for its connection's next packet

**Problem.** Each client thread has a connection to every leading loop, and flushed all of them after every group of arrivals. Writes were 28% of a client thread at 100,000 payments
a second, and three servers saw 0.6 to 1.7 TCP segments a payment. A loop that polls for [urgent work](urgent-work.md) also reads each such packet separately.

## Options

| Option | Verdict |
|---|---|
| A packet rate for each connection | It would slow one sequential caller, whose round trip is 100 µs. |
| Hold any request while many are unanswered | The others may be waiting for the lock of the very transaction that is held. |
| The [packet gap](packet-budget.md) on three servers too | It delays every hop, also under locks. [Earlier](packet-budget.md#three-servers-get-no-pacing) it saved at most 6%. |
| **Hold only a transaction's first request, and only on a busy connection** | Chosen. It holds no lock yet, and it uses the code of the gap. |

A connection is busy with eight unanswered requests. The held request leaves with any other request, after the server's next packet, or 1 ms after the previous packet.
So an idle connection and a single caller never wait, and neither does the first request behind long lock waits. Netty's timer can add a millisecond. The cost does not depend on the number of servers.

## Its own gain

One warm cluster of three one-loop servers on three CPUs, at 20,000 payments a second from one client thread. [A patch](../experiments/packet-switches.patch) switched the rule. The runs
alternated for 6 s each, after one with the rule that warmed the cluster (0.50 writes, p99 76 ms). Every audit passed.

| | Without | With |
|---|---|---|
| The client thread's writes a payment | 0.68, 0.90, 0.82 | **0.54, 0.57, 0.45** |
| Server CPU, µs | 104, 111, 103 | 99, 106, 99 |
| p50, ms | 7.6, 3.0, 4.2 | 5.3, 4.4, 6.5 |
| p99, ms | 34, 25, 27 | 26, 22, **79** (the generator was a limit) |

So it saves a third of the client's packets, and about 4% of the servers' CPU at this rate. The latencies are too noisy to show its cost. Both attempts to time it on 12 cores
[measured the host](loop-per-replica.md#runs-that-measured-the-host) instead.

Against the responder it gains nothing, because that answers each packet at once and so ends every wait. Two client threads on four busy CPUs took 17.0 and 18.9 µs at 100,000 a second
without it, and 19.3 and 17.8 with it.

## Three client threads

`06551255` on 16 otherwise idle vCPUs, against the responder, in one run of 5 s steps. **No figure here is a payment rate.**

| Offered a second | Answered | p99, ms | Own delay, ms | Generator's CPU, µs |
|---|---|---|---|---|
| 250,000 | 250,448 | 5.3 | 1.4 | 13.8 |
| 300,000 | 299,843 | 24.3 | **17.4** | 11.9 |
| 350,000 | 348,859 | 23.4 | **18.0** | 10.5 |

Three threads can offer 300,000 a second, but only with an own delay above the 10 ms at which a report calls the generator a limit. The library was not measured this way before, so this shows no gain.
Against real servers, with ten times the transactions in flight, the three threads took 13 to 14 µs at 195,000 a second, which is 85% of their time.

The profile without system calls is flat: the largest entries are first touches of a call's objects, which the submitting thread allocated, and then the benchmark's ledger and histograms (5%).
A payment allocates 4.6 KB in the generator's process. Neither was changed. `TransactionAttempt` was only split, into itself and `CoordinatorSession`.

## Not built: bypassing Netty

Messages of one turn already share one frame, one TLS record and one system call, without a promise or a pipeline traversal of their own. All remaining cost is per packet.
These are shares of the loops in `payments-production` at 12,000 a second, with three loops a server on four busy CPUs, where packets are nearly empty:

| Part | Share |
|---|---|
| Sending, receiving and polling in the kernel | 17% |
| BoringSSL | 5.5% |
| Netty's Java for TLS | 4% |
| Netty's allocator, promises and pipeline | 7% |

Own sockets and an own record layer might remove two thirds of the last two rows, which is a fifth of a packet's cost. But packets a payment fall by themselves as a loop approaches its limit,
from 0.97 at 170,000 a second to 0.31 in overload. At the limit the estimated gain is 1 to 2.5 µs, and it would replace tested code for back pressure, closing and handshakes.
