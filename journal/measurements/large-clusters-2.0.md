# 48 and 400 machines with release 2.0.0

Twelve machines have [stopped improving](twelve-machines.md): they carry 150,000 payments a second, and their latency follows the hosts' steal time. Two questions remain, and each is about the size itself.

## 48 eight-core machines

**Do four times the servers carry 500,000 payments a second, at the same latency?** Each server then has four times the peers within one packet budget, and one permit pool serves 6,667 wallets.
That takes 384 server cores, and 16 eight-core generators.

### They carry the rate, at nearly three times the latency

`4bfc442b` ran with 192 shards, an 8 GiB heap, 40 million customers, 33,333 merchants and 6,667 wallets, in one run of 75 core-hours. The audit of 164 million payments passed. The median server's steal time was 2%, and the highest 17 to 29%.

| Offered/s | Committed/s | p50 ms | p99 ms | Failed | Floor: p50, p99 | CPU a payment, µs |
|---|---|---|---|---|---|---|
| 150,000, for 30 s | 150,074 | 30 | 118 | 0.003% | 16, 73 | 608 |
| 500,000, minute 1 | 498,303 | 70 | 758 | 0.28% | 38, 146 | 249 |
| Minute 2 | 500,255 | 68 | 297 | 0 | 35, 97 | 238 |
| Minute 3 | 499,505 | 59 | 284 | 0.016% | 29, 87 | 234 |
| Minute 4 | 499,003 | 61 | 875 | 0.21% | 30, 83 | 234 |
| Minute 5 | 499,787 | 61 | 467 | 0.065% | 31, 91 | 232 |

**No minute met the SLO.** The last three were flagged as limited by a generator.

- The median is the network floor plus about 30 ms. The floor doubled with the load although the steal time fell, so here the packets themselves queue in the tunnels. The rest agrees with seven hops that each wait for most of the 5 ms gap; no trace confirmed that.
- Group transfers were 65% of the failures, with a p99 of 1.5 to 3.4 s. At 150 ms each, they hold their wallets for too much of the time.
- Most refusals came from the [prepare limit](../bugs/prepare-limit-of-local-loops.md), which was changed after this run.

## 400 two-core machines

The last run at Lira's size, with 1.1.0, failed 4% of its payments while the placement group's servers were saturated. That cause, the permit pool and the prepare limit have since been changed, and only the simulator has run them at this size.
**With 2 billion keys, do 400 servers now commit 150,000 payments a second without failures, break every cycle in 2 s, and lose a zone for 60 s without a failure?** The placement leader's load and the number of peers
grow with the servers, so no smaller cluster answers it. One run does, with 100 two-core generators, for about 15 minutes.

### They do not

`b38d9680` ran with 1,600 shards and a 2 GiB heap. It loaded 2 billion keys in 105 s. Every balance was right after 63 million payments, with 635,266 unknown outcomes resolved. **The audit failed on promise 3:** 62 cycles took over 2 s,
and 9 ended in a lock timeout, all 9 before the zone cut. 40,518 were broken in time, and 271 ended by a lost lock.

| Offered/s | Committed/s | p50 ms | p99 ms | Failed | Messages a payment |
|---|---|---|---|---|---|
| 60,000, for 25 s | 58,908 | 68 | 6,739 | 1.6% | 16.4 |
| 150,000, the first 20 s | 145,382 | 104 | 1,700 | 3.2% | 11.8 |
| Minutes 1 to 5 | 138,936 to 142,074 | 155, 160, 183, 175, 136 | 14,691, 2,625, 6,507, 12,390, 5,684 | 6.3, 6.2, 7.4, 7.1, 5.8% | 14.5 to 17.9 |
| 70 s, with a zone cut off for 60 s | 126,132 | 245 | 24,481 | 15.4% | |
| The next 40 s | 141,295 | 140 | 3,268 | 7.4% | |

- 89% of the group transfers and 68% of the settlements failed, and 6% of the checkouts.
- The median machine was fully busy by its host's count. On the one server that was inspected, probekv used half a core, the tunnel and the VM's agent 0.7, and steal time a third. Its five floor probes took 42 to 166 ms.
- Server CPU was 1,237 to 1,442 µs a payment, as with 1.1.0 on other hosts (1,340). At 375 payments a second a server, nothing is batched, so this release's savings do not apply.
- Checkouts had a p99 of 3.5 s already in the first 10 s, at 30,000 a second, and one to five servers answered no report. So a few nearly stopped servers may have started it. That was not traced.
- The placement group's servers were not profiled, so whether their saturation is fixed remains unknown.

**The floor's files were lost:** they exceeded a transfer limit, which was noticed only after the machines had been released. Compress them first.

### A second question, during that run

The run is far worse than that of 1.1.0 on other hosts, and so is the network floor. **Is that the hosts, or a regression?** Only 1.1.0 on the same 500 machines can tell. It runs next, with the same data and the first 130 s of the same steps.

### The comparison with 1.1.0 gave no answer

On the same machines, 1.1.0 loaded at a fourteenth of the rate for four minutes, then faster, and stalled at 97%, with 11 servers unresponsive. The run was abandoned after 370 s of loading, before any payment.
That shows only that these hosts were hard on 1.1.0 too. **A regression at 400 servers is neither shown nor excluded.** Loading no old records would have answered it in a third of the time.
Both runs together took about 490 core-hours.
