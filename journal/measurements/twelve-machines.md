# Where a hop's time goes on twelve machines

## Question

One machine cannot answer these, because its packets cost no queue and it has a third of the cores:

1. With shared connections and the packet budget, what are p50 and p99 on twelve eight-core machines, from 40,000 to 150,000 payments a second? The simulator predicts 42 and 95 ms at the top.
2. Why does a hop take longer as payments rise, while the loops are a third busy? The candidates are the network's own queues, threads that wait for a CPU, the packet gap, and the load generators.

The smallest cluster for that is the twelve servers and six eight-core generators. Every machine records its network floor, and each thread's time on and waiting for a CPU.

## Answer

**Twelve machines commit 150,000 payments a second at a p50 of 23 to 28 ms and a p99 of 60 to 80 ms, so they miss the SLO.** Most of that is the network floor, and the floor follows the time that the hosts withhold.
Four round trips of a UDP echo, without probekv's threads, took 10.5 ms (p99 23) on the idle machines, and up to 41 ms (p99 216) beside the load. A payment's median was the floor's plus 6 to 13 ms in the warm runs.

`884df1a4` ran on AMD EPYC virtual machines whose traffic passes through user-space tunnels, with 48 shards, an 8 GiB heap, 64 fee accounts and 2,000 wallets. Every audit passed. Each row is 12 s.
p50 and p99 are the medians over the generators' seconds, so **a whole step's p99 is higher**: 106 ms in run 3, and 89 ms at the top of run 5. The waits are seconds a second on run queues, summed over a server's loops.

| Run | Offered/s | Loops pinned | p50, p99 in ms | Failed | Floor: p50, p99 | Steal %: mean, worst server | Loops: on a CPU, waiting | Packets/s | Gap, ms |
|---|---|---|---|---|---|---|---|---|---|
| 1: defaults, just started, 40 million accounts | 40,000 | | 25, 262 | 35 | 27, 166 | 17, 54 | 1.5, 0.9 | 8,300 | 0.9 |
| | 120,000 | | 49, 948 | 25,366 | 37, 179 | 17, 57 | 2.1, 1.8 | 9,100 | 1.4 |
| | 150,000 | | 50, 1,044 | 61,537 | 31, 149 | 15, 53 | 2.2, 1.9 | 9,000 | 1.3 |
| | 150,000 | | 35, 125 | 13,409 | 19, 62 | 9, 22 | 2.3, 1.8 | 9,500 | 1.6 |
| 2: the same servers, warm | 100,000 | Yes | 26, 73 | 0 | 20, 58 | 14, 28 | 2.1, 1.0 | 10,100 | 1.9 |
| | 100,000 | | 28, 84 | 0 | 20, 65 | 13, 27 | 2.0, 1.5 | 10,000 | 1.8 |
| | 100,000 | Yes | 26, 65 | 0 | 17, 50 | 10, 16 | 2.2, 1.1 | 10,100 | 2.1 |
| | 100,000 | | 25, 148 | 883 | 16, 105 | 7, 35 | 2.0, 1.6 | 9,700 | 1.8 |
| | 100,000 | Yes | 19, 46 | 0 | 12, 44 | 4, 22 | 2.2, 1.0 | 9,400 | 1.7 |
| 3: the same | 150,000 | | 29, 69 | 0 | 19, 78 | 11, 48 | 2.1, 1.6 | 9,300 | 1.7 |
| | 150,000 | Yes | 23, 62 | 0 | 16, 48 | 8, 24 | 2.4, 1.0 | 9,400 | 1.9 |
| | 150,000 | | 28, 79 | 0 | 17, 51 | 9, 22 | 2.1, 1.7 | 9,400 | 1.6 |
| | 150,000 | Yes | 23, 70 | 0 | 16, 55 | 7, 28 | 2.4, 1.0 | 9,500 | 2.0 |
| 4: `--loops 3 --max-packet-rate 5000`, one client thread, 4 million accounts | 150,000 | | 24, 66 | 0 | 11, 49 | 6, 26 | 1.7, 0.2 | 4,800 | 3.3 |
| | 150,000 | | 23, 60 | 0 | 10, 24 | 5, 15 | 1.6, 0.2 | 4,700 | 3.3 |
| | 150,000 | | 23, 61 | 0 | 10, 23 | 5, 19 | 1.7, 0.2 | 5,000 | 3.5 |
| 5: that, with the default packet rate | 150,000 | | 26, 97 | 61 | 16, 44 | 7, 20 | 1.7, 0.5 | 10,000 | 1.3 |
| | 150,000 | Yes | 23, 66 | 0 | 15, 36 | 7, 18 | 1.8, 0.3 | 10,100 | 1.0 |
| | 150,000 | | 24, 73 | 117 | 15, 40 | 7, 18 | 1.7, 0.5 | 10,000 | 1.4 |
| | 150,000 | Yes | 20, 58 | 0 | 13, 27 | 5, 15 | 1.8, 0.3 | 10,100 | 1.5 |
| | 150,000 | | 24, 76 | 0 | 14, 37 | 6, 16 | 1.6, 0.5 | 9,800 | |

Runs 1 to 3 had two client threads on each generator. Pinning gave each loop a CPU of its own with `taskset`, and alternated within a run. `d019e2ef` had 54 and 180 ms at 150,000/s, on other hosts and days, so the two are not a controlled comparison.

## Where the time goes, at 150,000 a second

| Part of a typical payment | Run 3, unpinned | Run 4 | How it is known |
|---|---|---|---|
| The idle network: eight hops | 10.5 ms | 10.5 ms | The floor without load |
| The network's queues and the hosts' steal time | 7 to 8 ms | None | The floor beside the load |
| The packet gap | About 6 ms | About 11 ms | Computed: seven hops wait half a gap each |
| A log sync | 0.5 ms | 0.5 ms | `log_sync_seconds` |
| Loops, their run queues and hand-offs | About 4 ms | About 1 ms | The remainder |

A server's six loops use 2.2 of its eight cores, its tunnel 1.2, and its virtual network device 0.3 to 0.8. Two fifths are idle. A generator uses 1.1 cores, so **generators are no limit**, as had been suspected.

- **The floor is idle at 5,000 packets a second, and not at 10,000.** The lower budget moves the same time into the gap, so the median stays. Its tail was shorter, in one run.
- **Loops wait for a CPU although others are idle.** The guest's scheduler moves them among virtual CPUs that the host must first wake. Pinning lowered p50 by 3 to 6 ms at 150,000/s in every alternation, and three loops wait a third as long as six.
- **Group transfers and transfers decide p99.** Their medians are 45 to 50 and 33 ms, so half of the former alone use half of the SLO's 1%.
- **A collection takes 9 to 29 ms** with this heap, every 18 s on each server.
- **Run 1 collapsed when three servers lost 35 to 54% of their CPU time:** two fifths of the group transfers failed, and 110,000 checkouts were refused. It had not recovered 12 s after the steal time fell.

## Wrong guesses

- **The simulator's fitted delay,** which grows with the messages. The median hardly depends on the payments: it is 23 to 28 ms from 40,000 to 150,000 a second at equal steal time. The prediction of 42 ms was too high.
- **That the loops or the generators queue.** Neither does.

## Second question

Group transfers now end the packet gap, and a loop needs less time for a payment. Do the same twelve machines then hold 150,000 a second for five minutes within the SLO? And what does a zone cut cost at that rate?

### They do not, and on these hosts nothing could

The servers were `3e055c5c`, on new machines. Their hosts withheld 11 to 27% of the mean server's time, and up to 68% of one's. **The floor's own p99 was over 50 ms in most intervals.** Every audit passed.

| Run, at 150,000/s | Committed/s | p50, p99 of the whole step, ms | Failed | Floor: p50, p99 of its intervals | CPU a payment, µs |
|---|---|---|---|---|---|
| 6: defaults, one client thread, 50 s | 149,879 | 23, 127 | 4,066 | 12 to 15, 61 to 69 | 191 |
| 7: `--loops 3 --max-packet-rate 7000`, 4 million accounts, 40 s | 148,568 | 24, 433 | 26,160 | 13 to 15, 49 to 70 | 156 |
| 8: defaults, two client threads, minute 1 | 150,002 | 23, 165 | 1,257 | 13 to 17, 47 to 75 | 195 |
| Minute 2 | 148,690 | 27, 444 | 69,055 | 17 to 22, 66 to 115 | 194 |
| Minute 3 | 144,394 | 34, 680 | 330,769 | 19 to 29, 79 to 128 | 224 |
| Minute 4 | 140,940 | 42, 886 | 551,301 | 20 to 36, 86 to 214 | 235 |
| Minute 5 | 141,999 | 33, 722 | 480,101 | 18 to 24, 78 to 122 | 225 |
| Then 110 s, with a zone cut off for 60 s | 137,459 | 41, 960 | 1,405,162 | 12 to 37, 34 to 186 | 202 |

The generator was flagged as a limit in run 6 and in minute 2. Group transfers had a median of 39 ms in run 6, against 45 to 51 before they ended the gap. The hosts differed, so that is weak evidence.

**Run 8 found a collapse that outlasts its cause.** After a stall in its second 105, group transfers formed a convoy, and 70% of the whole run's failed. From second 190 on, about 4,800 attempts a second ended in `LOCK_TIMEOUT`, also while checkouts were healthy.
Open group transfers were 13 to 38 s old, and each blocked about 110 others. Separately, settlements held the two top merchants for seconds, with queues of up to 2,194, and 3.7% of the checkouts failed. That seemed the cause at first, but plain transfers failed as often, and one server with 48% steal time counted 62% of the refusals.
The zone was cut during that collapse, so the run says nothing about a zone's loss, except that all 61 million payments were applied exactly once.

## Third question

The simulator says that the convoy of group transfers is fixed. On the twelve machines, does it now end with its cause, after three servers are delayed by 100 ms for 10 s? And what does a zone cut then cost?

### The fix helps, and the cluster still does not recover

`12fb798a` ran with the first version of [the fix](../bugs/long-queues-emptied-the-pool.md). These hosts were the slowest yet: the floor's median was 21 to 25 ms before any fault, which leaves group transfers little capacity beyond their load. One run at 150,000/s; the audit of 45 million payments passed.

| Seconds | Event | Committed/s | p50, p99 of the median second, ms | Failed/s | Floor: p50, p99 |
|---|---|---|---|---|---|
| 36 to 72 | None | 149,400 to 150,100 | 31 to 32, 128 to 140 | 0 to 94 | 21 to 22, 71 to 97 |
| 72 to 96 | A stall of the hosts' own | 142,700 to 145,100 | 28 to 39, 181 to 858 | 2,800 to 4,900 | 19 to 24, 117 to 318 |
| 96 to 108 | Three servers are delayed by 100 ms | 125,800 | 58, 1,034 | 23,700 | 56, 526 |
| 156 to 204 | None | 149,100 to 149,300 | 34 to 37, 142 to 209 | 680 to 1,160 | 22 to 25, 78 to 95 |
| 216 to 276 | A zone is cut off | 117,400 to 137,100 | 68 to 87, 1,047 to 4,276 | 15,200 to 29,400 | 26 to 40, 91 to 188 |
| 312 to 324 | 40 s after its return | 146,800 | 43, 618 | 2,900 | 31, 127 |

Before the cut there was no convoy of lock timeouts, but about 700 payments a second kept failing at a floor that had carried them before the stall. After the cut, lock timeouts returned at about 2,400 a second.
In the cut, one server lost 60% of its CPU time, and its shards had no third replica to avoid it with. **Recovery after a stall, and a zone's loss without failures, both remain missed.**

## Fourth question

The permit pool counted every stripe of a settled merchant as a congested key. Only the simulator shows that its fix ends the collapse, and it was wrong about the previous fix. One machine has neither these round trips nor
the rate. On the same twelve servers and six generators, do group transfers now recover after a delay of 100 ms, and what does a zone cut cost? Does 150,000 a second then hold for five minutes, with the default six loops or with three?

### They recover, and a zone cut fails no payment

`cfa342f4` ran on new machines, with four-core generators. Their own delay had a p99 of 10 to 23 ms, which is part of each latency, and flagged most minutes as limited by the generator. The median server's steal time was 4 to 9%, and the highest 11 to 30%.
The pool counted exactly 2,000 keys. The audits of 68 and 47 million payments passed.

| At 150,000/s | Committed/s | p50 ms | p99 ms | Failed | Floor: p50, p99 | CPU a payment, µs |
|---|---|---|---|---|---|---|
| Defaults, minutes 1 to 5 | 149,875 to 150,015 | 23 to 26 | 88, 116, 95, 78, 69 | 0, 0, 0, 0, 54 | 12 to 15, 32 to 53 | 194 to 200 |
| Three servers are delayed by 100 ms for 10 s | About 112,000 | 23 to 34 | 492 to 1,568 | 406,551, none later than 2 s after its end | | |
| A zone is cut off for 60 s | 149,962 | 24 | 443, 915 and 830 in three seconds, then about 55 | 0 | 12, 43 | 145 |
| The 18 s after its return | About 150,000 | 30 to 52 | 92 to 719 | 3,476 | 16, 72 | 155 |
| `--loops 3` and one client thread, minutes 1 to 5 | 148,803 to 150,100 | 19 to 26 | 253, 309, 215, 370, 114 | 63,005, 652, 0, 73,621, 101 | 13 to 20, 52 to 84 | 148 to 155 |

- **The collapse is gone.** The SLO is still missed in every minute. Only some seconds had a p99 under 50 ms.
- Most refusals in the delay and at the zone's return came from the prepare limit.
- **Three loops use a quarter less CPU, and had the worse tail.** That run had more steal time, up to 40%, and one client thread, so it does not show that three loops are worse. It gives no reason to change the default.
