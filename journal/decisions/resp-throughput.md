# RESP throughput

## Problem

RESP reached 31% of the Java client's `payments` rate within the SLO; the goal is half. In a profile at
25,000 payments/s, writes to RESP sockets took 21% of server CPU, all socket reads 7% and parsing 2%. The load
generator spent 65% of its CPU in system calls, and at 86 µs a payment its four CPUs allowed about 47,000/s.

A checkout cost the client two writes and the server up to four, because `TXN.BEGIN` and the buffered writes were
answered in the turn that read them, ahead of the read or commit behind them. A loopback write costs 15 to 20 µs.

Unless stated, figures are from three servers on 12 CPUs and a generator on 4, while other work saturated the
machine's other 16 CPUs and shared its disk. Comma-separated figures are alternating runs. Every audit passed.

## Payments

| Change | What it does |
|---|---|
| Reply coalescing (server) | A reply waits for the rest of its pipeline, for at most 20 ms. Input that arrives meanwhile ends the wait, so a multiplexing client is not delayed. |
| Chaining (driver) | A commit and the next payment's `TXN.BEGIN` and first read are one pipeline. An arrival waits up to 1 ms for a commit; that wait and the commit count as its latency. |

Together they make a checkout one write and one read on each side. `--warmup-seconds 9 --rate 22000:4,70000:3`,
second step; a chained run followed the unchained one on the same cluster:

| Coalescing | Chaining | Committed/s | Server CPU per payment, µs | Generator CPU over both steps, µs |
|---|---|---|---|---|
| no | no | 48,568, 43,936, 42,305 | 169, 167, 195 | 76, 88, 84 |
| yes | no | 56,591, 52,412, 46,869 | 152, 157, 155 | 63, 67, 77 |
| no | yes | 55,800, 61,269, 49,637 | 125, 114, 139 | 65, 64, 76 |
| yes | yes | 66,274, 63,730, 49,679 | 109, 110, 138 | 54, 54, 65 |

Coalescing alone gains 11 to 19%, chaining alone 15 to 39%, and both 17 to 45%. The chained runs had warmer
servers, which overstates their gain. Chaining raises the median latency at 22,000/s from 2.4, 2.8, 4.3 ms to
4.8, 4.4, 5.3 ms.

The unchanged code held the SLO at 35,000/s in one run of short steps, twice the 17,976/s of the published search.
So part of the improvement over 31% is the method and the machine's load, not these changes.

The first comparison after both changes held the SLO at 60,000/s against the Java client's 80,000/s, although RESP
missed it at 30,000 and 50,000/s in that run. The three [published rounds](../measurements/one-machine-runs.md) ran at load
averages of 18 to 46 and gave 71%, 43% and no step within the SLO for either client. Stalls of the machine decide
a 4 s step, so the goal needs a confirmed search on an idle machine, which has not been run.

### Not adopted

| Option | Result |
|---|---|
| Sockets, parsing and commands on one more thread per loop ([patch](../experiments/resp-throughput-io-threads.patch) on `4157582`) | One run saturated at 58,000 to 63,000/s and 158 µs a payment. Without it, the next run reached 51,000/s at 135 µs and an earlier one 65,000/s at 113 µs. The loops stayed 87% busy and the new threads took half a CPU each, so the servers used about 10 of their 12 CPUs. It also adds two thread hand-offs to every lock hold. It might gain on servers with idle CPUs. |
| A coordinator on the first key's leader | Not built. RESP takes about 8 messages a payment against 5, but they are batched, and forwarding the session would add the hop that it saves. |
| A faster parser | Not built: 2% of CPU. |

## Unpipelined commands

Single `GET`s on 512 connections reach 19% of the Java client's rate, the lowest ratio of `--workload interfaces`.
It was left: each needs a read and a write on both sides, and the same commands reach 107% when pipelined.

## Hot keys

`--workload interfaces --target resp` showed pipelines of 64 Zipf-distributed `INCRBY` at 31% of the Java client's
rate, with p99 at 696 ms against 20 ms. A batch holds the hottest key through replication, and a batch that lost a
deadlock ran as 64 transactions that each queued again. `redis-benchmark`, which uses one key by default, got
under 900 `SET` or `INCR` a second.

| Option | Result |
|---|---|
| [Early lock release](early-lock-release.md), as the Java client uses | Rejected: it covers only puts, and `INCR` must be an add to keep the key's expiry. |
| Lock shards in order | Rejected on paper: no deadlock, but six more round trips in each hold. |
| Group all plain writes of a loop | Rejected: one locked key would delay unrelated clients. |
| Group only writes that conflict with a running transaction, and retry a deadlocked batch whole | Chosen: `GroupCommitter` |

Single commands are grouped only with commands on the same key, and keep the normal lock timeout. With a batch's
100 ms timeout, a group behind a long queue would dissolve into single commands, which keep that queue long.

| Commands/s | Before | With groups |
|---|---|---|
| `redis-benchmark -t incr -n 1000` | 873, 776, 730 | 10,204, 14,285, 10,416 |
| `-t incr -n 4000 -P 16 -r 200` | 8,064, 7,490, 6,042 | 9,237, 17,241, 15,686 |
| `-t incr -n 200000 -c 200 -P 64 -r 100000` | 125,549 | 150,602 |
| `pipeline_64_hot_incrs` | 25,600, p99 696 ms | 53,888, p99 33 ms |
| `pipeline_64_hot_sets` | 36,672, p99 664 ms | 95,360, p99 23 ms |

The second row gained little. Each running group had its own successor, and those deadlocked with each other. Now a
loop's waiting batches share one. With everything on four shared CPUs, `-t incr -n 40000 -P 16 -r 200`:

| Successors | Commands/s | Deadlocks |
|---|---|---|
| No groups | 5,397 | 761 |
| One per group | 25,608, 32,976, 19,589 | 128, 172, 278 |
| One per loop | 48,077, 49,875, 69,565 | 4, 4, 3 |

The cost is isolation between batches: one that shares a group also shares its lock waits and its `OUTCOME_UNKNOWN`.

## Checks

- 100 connections sent single and pipelined `INCR` on 30 keys for 50 s, closing at random, through two kills and a
  pause. The 97,499 replies were distinct per key and in real-time order, and each final value lay between its
  acknowledged and its possible increments.
- Chained `payments` passed its audit through a kill and a pause while overloaded, with 29 unknown outcomes.
- `probekv check --servers 3 --seconds 45` passed.
