# Runs on 12, 48 and 400 machines

All figures are single runs on two-core virtual machines whose traffic goes through user-space tunnels on
the same cores. [Performance](../../docs/performance.md) has the final figures. The first series used about 875 core-hours.

## 12 servers

| Offered | Committed | p50 | p99 |
|---|---|---|---|
| 4,500/s | 4,490/s | 19 ms | 58 ms |
| 15,000/s | 14,995/s | 34 ms | 99 ms |
| 30,000/s | 29,913/s | 56 ms | 566 ms |

`probekv check` and `payments` at 1,000/s then ran together for 130 s through the power loss of one
machine, of one zone and of all machines, a zone partition, a one-way partition, and clocks set 40 s ahead
and 30 s behind. The history check (20,309 commits) and the audit (126,333 payments) passed. Commits resumed
8 s after all machines lost power.

## 48 servers

This size reproduced the [fan-in](../decisions/fan-in.md). At the fleet's rate per server, 18,000/s, p50 was 25 ms and p99
68 ms with the machines 60 to 70% busy. Two bench machines were themselves near their tunnels' limit; eight
lowered p50 from 31 ms. The C2 compiler took 20 to 30% of a core for minutes, so later runs used C1 only.

## 400 servers

| Run | Build and settings | Result | Cause |
|---|---|---|---|
| 1 | Relays for commit messages | Collapsed at about 40,000/s | Four machines had lost links to many peers. Each transaction in doubt queried three replicas four times a second, and followers answered each query. One server sent 689,000 messages/s. |
| 2 | Backoff for queries and leader searches; restarted on the same data | 50,000/s held; about 53,000/s committed of 100,000/s | After the restart 210 servers led nothing and 82 led six shards, because balancing was off. |
| 3, 4 | New cluster, C1 only, 120 open transactions per loop | Collapsed at 75,000/s and at 100,000/s | The top merchant's leader spent seconds per turn. Every forget query scanned all prepares (16% of its CPU) and every vote query scanned a chunk of commits (12%). |
| 5 | Both indexed; all non-Raft traffic relayed; 150 open transactions | 122,000/s of 125,000/s. 145,000/s of 150,000/s for 10 s, then 38,000 to 79,000/s | The top merchant's loop saturates; then detector messages (up to 36,000/s from one server) and recovery add to it. |
| 6 | The same at 100,000/s, stopped after 2 minutes | p99 4 s | More machines lost links. A settlement kept a merchant's lock with 6,428 waiters, apparently in doubt over such a link. |
| 7, 8 | Messages detour through a third server; 396 servers | The figures below | |

The audit passed in runs 1, 3, 4, 5, 7 and 8. Run 1's resolved 218,338 unknown outcomes, and four machines
were destroyed and every server killed before its result was read. Runs 2 and 6 were stopped before their audit.

### Figures of the first series

The 400-server runs used C1 only, `--no-balancing` and `--max-open-transactions 150`.

| Servers | Keys | Offered/s | Seconds | Committed/s | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|---|---|
| 12 | 1 million | 15,000 | 20 | 14,995 | 34 | 99 | 0 |
| 12 | 1 million | 30,000 | 20 | 29,913 | 56 | 566 | 0 |
| 48 | 0.2 million | 18,000 | 20 | 17,940 | 26 | 68 | 0 |
| 48 | 0.2 million | 80,000 | 15 | 69,638 | 181 | 1,134 | 12% |
| 396 | 2 billion | 25,000 | 10 | 24,888 | 15 | 45 | 0; **SLO met** |
| 400 | 2 billion | 75,000 | 15 | 74,811 | 34 | 130 | 0 |
| 396 | 2 billion | 100,000 | 300 | 98,855 | 60 | 392 | 1.2% |
| 400 | 2 billion | 125,000 | 20 | 122,395 | 80 | 888 | 1.9% |
| 400 | 2 billion | 150,000 | 30 | 95,608 | 137 | 5,194 | 37% |
| 395 | 2 billion | 300,000 | 15 | 121,447 | 158 | 8,344 | 63% |

The rows with 12, 48 and 400 servers are from earlier builds, and the 12 had no relays. The rows with 396 leave out
four machines with broken links. Loading 2 billion keys took 108 s.

The five-minute run included 100 constructed cycles a second and a hot key with 500 waiters. All 29,342 cycles
broke with one victim, the slowest in 1,010 ms, and none of 7,401 near-cycles had a victim. Its failures were
mostly group transfers, of which only 5% committed.

Failures at 75,000/s on 396 servers, where p99 was about 75 ms beforehand:

| Second | Event | Effect |
|---|---|---|
| 20 | One server loses power | No failed payment; p99 at most 92 ms |
| 34 to 38 | One zone is cut off | 57,000 and 66,000/s for 2 s, then the offered rate; p99 about 120 ms |
| 44 to 61 | The zone stays cut off | 63,000 to 79,000/s, p99 up to 4 s, up to 15% refused in a second |
| 62 to 66 | The zone returns | 68,000 to 76,000/s; the audit finds nothing lost |

## Wrong guesses

- The fan-in of normal traffic was expected to bind first. With relays it did not. The messages that start
  when a hot shard is slow did: each is harmless on 3 servers and is multiplied by 400 coordinators.
- The simulator has no CPU model, so it showed none of these collapses.
- The admission signal is a loop's turn duration. It does not see packets that queue in the kernel or a
  tunnel, which is why the runs needed `--max-open-transactions`.

## Open after the first series

- Group transfers hold their locks for about 250 ms at 100,000/s. That is past the thrashing point of 2,000
  wallets, and contention admission then completes only 50 a second, far below what the wallets allow.
- Above about 145,000/s the top merchant's shard falls behind within 10 s, and does not recover while the
  load lasts. A settlement of that merchant, which drains hundreds of add holders, is the suspected
  trigger; it was not isolated.
- The balancer, the default JIT compiler and the default `--max-open-transactions` were not run together at this size.

## Second series

### The machines' limits

A C program on 24 machines echoed 128-byte messages between random pairs, with no disk and no other work.

| Packets/s each way | Machine busy | Round trip p50 | p99 |
|---|---|---|---|
| 1,000 (UDP) | 10 to 17% | 1.8 to 2.3 ms | 5 to 6 ms |
| 4,000 (TCP; UDP took about the same CPU, with p99 7 ms) | 38% | 1.9 to 3.8 ms | 15 to 18 ms |
| 8,000 | 53% | 2.1 to 3.7 ms | 17 to 18 ms |
| 13,000 | 58%, and 13% steal | 4 to 7 ms | 31 to 36 ms |

A server at the fleet's rate sends 4,000 to 5,800 packets a second, of which 20 to 30% are bare TCP acknowledgements,
and a checkout takes four round trips in sequence. The loop takes only 25% of one core, and waits for a CPU for three
quarters as long as it runs.

### 48 servers at 18,000/s

Settings changed every 6 to 8 s in a warm cluster. Figures are medians over a phase's seconds.

| Change | p50, ms | p99, ms | Kept |
|---|---|---|---|
| C1 only, against the default compilers after 80 s (separate runs) | 29, 21 | 76, 57 | The defaults. C1 only was a mistake of the first series. |
| [Deferred follower](../decisions/deferred-follower.md) | 26.9 to 25.1 | 67 to 64 | Yes |
| No relays at 2,000 adds/s (both with 2 ms turns) | 34.2 to 26.8 | 68 to 59 | Yes, unless the loop is saturated |
| At least 2 ms between turns | 25.1 to 34.2 | 64 to 68 | No, although the machine fell from 65% to 50% busy |
| The same at 28,000/s | 37, 42 to 41, 43 | 96, 102 to 88, 100 | No |
| 0 or 2 ms between fsyncs instead of 1 | 22.7, 23.6 against 22.3 | 59, 65 against 54 | No |
| Nice -10 or real-time priority for the loop | 22.3, 22.5 against 21 | 59, 65 against 57 | No |
| Heap starts at its maximum | Not measured alone. It removed a marking cycle, with a pause of 20 to 36 ms, every 17 s. | | Yes |
| Forget queries and lease renewals spread over ticks; outcomes wait a whole tick; one connection per pair | Not measured alone | | Yes |
| Bench omits the fee add (the audit then fails, as it must) | 22.3 to 15.9 | 54 to 43; 55 in a second run | Experiment |
| Bench omits all adds | 9.3 | 29 | Experiment |

The last two rows bound the gain of striping counters, where a credit is logged on the payer's shard and collected
when the counter is read. It was not built. A read would have to reach every shard, so one shard without a quorum
would block it. Each merchant is settled every 6 s, so only the fee accounts would gain, and the top merchants would
still set the tail.

One fee account took 54,000 payments/s at 60,000/s offered, so a single key's fan-in is not the limit. With the top
merchant at 11,000 adds/s, a 3 s pause of its leader cost one second with p99 0.7 s and failed nothing.

With two of one shard's three servers cut off for 15 s, clients made 16 attempts per affected payment, and p50 of
the others rose from 21 to 55 ms. Quick retries now have a budget; the run was not repeated.

### 400 servers

| Run | Build | Result | Cause |
|---|---|---|---|
| 9 | Defaults, 800 shards, 2 billion keys; 2 ms turns from second 180 | 144,989/s of 150,000/s for 120 s, p50 71 ms, p99 2.2 s. 220,402/s of 300,000/s. Audit passed. | See 1 and 2 below. |
| 10 | Fixes for both, 1,600 shards, accounts only | p99 140 ms at 100,000/s. From 125,000/s p50 was 200 to 1,800 ms, and then the top merchant's shard stayed unavailable. Stopped before the audit. | See 3 and 4. |

1. **The balancer overloaded slow machines.** It weighed a fee shard as 4.6 ordinary ones, made 143 moves of full
   shards under load, and gave some servers 4 or 5 leaderships instead of 2. Those with 20% steal time refused
   thousands of starts a second while the median server was 60% busy. Hot commits now count a quarter, a saturated
   server loses leaderships, and shards are half as large.
2. **Settlements joined the wallets' permit pools**, which then stayed full even at 25,000/s. See
   [contention admission](../decisions/contention-admission.md).
3. **Probably, every coordinator obeyed the slowest server.** A reported delay of 50 ms cut a coordinator to 51 starts a
   second for 200 ms, and it hears from each of 400 servers about once a second. This was found by reading, not
   measured. Reports are now weighted by share. That run also had young collections of 90 to 140 ms, because no bulk
   load had touched the heaps.
4. **A quadratic scan.** 89% of the top merchant's loop was a search of its holders for each detector reply. Turns of
   seconds cost it its leadership ten times, and each successor restored the same holds. This may also have been the
   first series' collapse.

### Run 11

At 150,000/s, p50 was 47 ms and p99 419 ms. With all four fixes and default settings, 150,000/s held
for 400 s. The busiest loop was 80% busy instead of 98%, and relayed messages fell from 570,000/s to 280,000/s. The
balancer made 108 moves and 1,890 transfers, and p99 was still falling when the overload began: 96 to 148 ms in
each of the last 30 s.

- **The planned faults missed the peak.** The schedule of a power loss and a zone cut started 140 s late. The power
  loss came at second 560, at 25,000/s, and the cut at second 586, after the last arrival. They show only that the audit
  passes. There was no machine time for another run.
- **The overload step collapsed for about 7 s,** after three seconds at 255,000 to 286,000/s. Messages per payment
  doubled, and rose further as the load fell, since retries waited for locks in doubt. One machine had lost links before
  the step, two by its end, and 17 after the zone cut. Which came first is unknown.
- Group transfers near their capacity cost 15,000 refusals a second for about 200 failures a second, because the client
  retries each up to 16 times.

The second series used about 900 core-hours.

### Open

- Lock steps take two round trips, through the coordinator. One would raise the wallets' capacity by about a third (estimated).
- A [simulation](../decisions/counter-windows.md) has since reproduced an overload collapse without lost links, and its cause is fixed.
  The overload, the power loss and the zone cut must be run again on real machines.

## Third series

### 48 servers

One set of machines: 48 two-core servers and ten three-core load generators, with 4.8 million customers, 8 fee accounts, 240
wallets and no old records. Each run had a new cluster, 20 s of warm-up and 45 or 60 s at 18,000/s, then steps of 10 or 15 s.
Runs are in the order of time. Cells are p50/p99 in ms. Every audit passed.

| Run | Build | First step | 9,000/s | 18,000/s | 27,000/s | 40,000/s | 60,000/s | Committed of 120,000/s | Steal at 27,000/s, median and highest |
|---|---|---|---|---|---|---|---|---|---|
| 12 | `b581c25` | 46/175 | 14/43 | 16/63 | 22/119 | 35/198 | 53/603 | 96,177 | 6%, 14% |
| 13 | `eea03ff` | 35/151 | 14/37 | 20/60 | 34/108 | 61/171 | 90/267 | 96,163 | 9%, 18% |
| 14 | `b581c25`, less inlining, `--no-balancing` | 25/83 | 15/37 | 18/53 | 23/66 | 36/131 | 52/160 | 98,672 | 3%, 21% |
| 15 | `f91ad91`, less inlining | 23/81 | 12/34 | 14/42 | 16/50 | 25/102 | 40/148 | 109,095 | 2%, 15% |
| 16 | `8d08291`, less inlining, with cycles and faults | 15/65 | | 13/38 | 16/56 | | | | 4%, 15% |
| 17 | `42caf04` | 17/56 | 12/36 | 15/42 | 18/50 | 22/69 | 35/100 | 111,742 | 2%, 18% |
| 18 | `eea03ff` | 40/180 | 15/38 | 22/60 | 36/94 | 58/153 | 83/240 | 91,088 | 10%, 16% |

Steal time rises with a machine's packet rate, so it is partly the build's own cost. Only `eea03ff` was run twice; the rule of three
alternating runs of one build was not met, because each run of the new code found a fault.

Run 12 had 38% fewer messages than `eea03ff` and a worse p99. It had three causes.

| Cause | Evidence | Fix, and its gain |
|---|---|---|
| Healthy servers were judged slow | 28 verdicts and 269 transfers in 3 minutes. Servers ended with 0 or with 11 to 13 leaderships. Replica sets are fixed triples, so an evacuation overloaded the two neighbours in turn. | `5e1379c`. No verdict in run 15, and 10 transfers after the warm-up. |
| The C2 compiler | 34% of a core in the first step; p50 fell from 97 to 22 ms over that minute | `-XX:MaxInlineLevel=9 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`: 5%, and a steady p50 25 s after the first payment. Run 14 also stopped balancing, so its latency mixes both gains. No other flags were tried. |
| Restripes starved on the hottest keys | Their age was younger than every add's, so adds passed them until their timeout: about 1,500 times in a run. Fee accounts were striped only when the load fell to 9,000/s. | `31591db`. Messages per payment in the first step fell from 10.4 to 6.6. |

Run 17 added `ea01b46`, which sends fewer packets and has no relays. At 27,000/s it cut a payment's server packets from 8.2 to 6.2, and
at 40,000/s p99 from 102 to 69 ms. It raised a balance read's p99 at 9,000/s from 21 to 35 ms. At 120,000/s, detector messages rose
to 1.7 per payment, from 0.02 on `eea03ff`. `16f8f87` addresses that, and was not measured at this size.

`/proc/net/snmp` also counts the tunnel's own segments, about 3.8 times the servers' packets. Packet figures are the cluster interface's counter.

A first echo run had a p99 of 40 to 160 ms, and the second did not connect. The first began as the servers were being killed, which may explain it.
The published echo followed a sync and 10 s without load.

These runs used 69 core-hours.

### 400 servers

One set of machines, with 60 three-core load generators, 40 million customers, 100 cycles a second and a 500-waiter key.

**The bulk load of `58c2977` failed.** It ran at the earlier builds' speed for two minutes. Then all 2,880 concurrent batches had
accumulated on the shards of about five servers, one of which had 29% steal time and whose shards changed leaders about ten times each.
Batches exceeded their two-minute timeout, and half of the generators exited with `OVERLOADED`. A batch is now repeated while others finish.
The runs below used the data of that load, about 98% of 2 billion keys.

| Run | Build | At 150,000/s | Audit |
|---|---|---|---|
| 19 | `58c2977` | 127,759/s for 300 s, p50 207 ms, p99 10.7 s, 15% failed. No fault was injected. | Passed, with 621,106 unknown outcomes. 9 of 47,669 cycles took over 2 s. |
| 20 | `213006c` | One generator's figures: 99.4% of its rate for 300 s, 0.8% failed; the median second had p50 89 ms and p99 5.9 s | **None.** Stopped at second 530, to leave time for run 21. |
| 21 | `1e036e7` | 148,924/s for 120 s, p50 94 ms, p99 6.2 s, 0.9% failed. [Performance](figures-before-2.0.0.md#400-servers) has the faults and the overload. | Passed, with 2,817 unknown outcomes. 2 of 36,013 cycles took over 2 s. |
| 22 | `570cb45` | 149,514/s for 60 s, p50 54 ms, p99 3.7 s, 0.7% failed | Passed. No cycle took over 2 s. |

**Run 19: no counter was striped, and relays were gone.**

- At 50,000/s, the top merchant's 4,300 adds a second each came in a packet of their own. Its leader's loop was 94% busy, with turns of 35 ms and 1,500 to 2,600
  add holders. Every restripe's 500 ms lock wait timed out. The whole cluster made one restripe in 140 s.
- With 1,600 shards, the rule for a stripe on every shard needs 32 s without a read, so the fee accounts were not striped either.
- At 100,000/s the hot leaders' turns took seconds, and transactions were in doubt on most shards. That paused every planner, so the state lasted until the load ended.
- The 48-server runs hid this. Their top merchant has 1,500 adds a second at 18,000/s, and was striped before any loop saturated.

**Run 20: settlements of striped merchants stalled.** `1a3ff4a` striped from 250 adds a second, with a 5 s lock timeout, and about 480 restripes followed.
From then on p99 was seconds, already at 50,000/s with loops 35% busy. Settlements of merchants 6 to 22 were 9 to 18 s old, each blocked up to 8,310
transactions, and ended in lock timeouts. The detector dropped 2.0 million of 3.7 million shortcuts in the first 200 s. The likely cause is cycles between
settlements that hold some stripes and checkouts that pay several merchants; no wait graph was captured.

Two machines lost their tunnels to all generators and to dozens of peers when the servers restarted for run 20. Their servers kept some leaderships, and placement did not react.
They were stopped 35 s into the run, so 398 servers remained.

**Run 21: the guess about stripes was at best incomplete.** A gather now gave up its stripes after 250 ms, and the detector no longer dropped shortcuts. At 50,000/s p99 was 64 ms, but
the stalls returned from 100,000/s. `status` showed that the long blockers were committing checkouts, 5 to 9 s old, with adds on merchants of rank 15 to 374. Most of those
have too few adds for stripes. Each checkout blocked 250 to 3,100 transactions. Why `eea03ff`, with a similar convoy rule, did not stall was not found.

A payment took 15.3 server packets, against 7.2 on 48 servers at the same rate per server. Five servers with 40 ms of delay were not reported as slow
after about 15 s, when a typical append took 24 ms.

**Run 22: queued adds periodically passed a blocked exclusive waiter.** Against run 21, p50 fell from 94 to 54 ms, messages per payment from 11.0 to 9.3, and lock
timeouts from 560 to 390 a second. Committing checkouts still blocked hundreds of transactions for 6 to 10 s. The cause of their waits is open.

In runs 20 to 22, restripes all but stopped at 150,000/s. Whether none was due or they failed was not checked. Runs 21 and 22 reused the stripes of run 20, so
a cold start of the last builds is untested. No echo was run at this size. These machines used 836 core-hours.

### The figures published with c272b4d

**48 servers meet the SLO at 18,000 payments/s. 400 servers miss it by far at 150,000/s, with a worse p99 than `eea03ff`.**

The servers are virtual machines with 2 cores and 8 GiB in three zones, 2 to 3 ms apart, with default settings on JDK 17.
Their traffic goes through user-space tunnels that take over half of the CPU in use, and their speed varies by up to 2x. Each
figure is one run, and every audit passed. Nothing in this section is simulated or extrapolated.
The [journal](#third-series) lists all runs.

#### 48 servers

Commit `42caf04` and then `eea03ff` ran on the same machines, with ten three-core load generators.

```sh
probekv bench --connect db1:7400 --machines 10 --machine-index $I --run-id run-1 --client-threads 1 \
  --customers 4800000 --fee-accounts 8 --wallets 240 --warmup-seconds 20 \
  --rate 18000:45,9000:15,13500:10,18000:15,22500:10,27000:15,32000:10,40000:15,60000:10,120000:10,18000:10
```

Parentheses give `eea03ff`. Messages, packets and CPU are per payment. Packets are all that the servers send, replies to clients
included. Clients send about 2.5 more in both builds.

| Offered/s | Committed/s | p50 ms | p99 ms | Failed | Messages | Packets | Server CPU, µs |
|---|---|---|---|---|---|---|---|
| 9,000 | all | 12 (15) | **36** (**38**) | 0 (0) | 6.8 (12.7) | 8.9 (17.6) | 1,679 (1,954) |
| 13,500 | all | 14 (17) | **40** (**47**) | 0 (0) | 6.6 (12.1) | 7.9 (15.7) | 1,273 (1,421) |
| 18,000 | all | 15 (22) | **42** (60) | 0 (0) | 5.9 (11.1) | 7.2 (14.2) | 1,025 (1,070) |
| 22,500 | all | 17 (27) | 52 (70) | 0 (0) | 5.7 (10.8) | 6.6 (13.2) | 950 (902) |
| 27,000 | all | 18 (36) | 50.02 (94) | 0 (0) | 5.6 (10.2) | 6.2 (11.8) | 793 (819) |
| 40,000 | all (39,677) | 22 (58) | 69 (153) | 0 (0.7%) | 5.0 (9.6) | 5.4 (9.2) | 572 (591) |
| 60,000 | 59,578 (59,198) | 35 (83) | 100 (240) | 0.6% (0.9%) | 4.4 (8.7) | 4.1 (6.3) | 420 (449) |
| 120,000 | 111,742 (91,088) | 104 (251) | 1,840 (1,529) | 4.5% (23%) | 4.5 (7.4) | 1.9 (3.0) | 311 (404) |

Bold steps met the SLO: **1.3 times the rate of `eea03ff`, against a goal of 3 times.** The SLO is back 3 s after the overload. Leaderships
changed 5 times in the run, against 66.

| p50/p99 ms | 9,000/s | 18,000/s | 27,000/s | 40,000/s |
|---|---|---|---|---|
| Checkout | 11/34 (14/35) | 14/39 (22/56) | 17/45 (36/82) | 21/58 (58/137) |
| Transfer | 16/41 (17/43) | 19/48 (25/67) | 23/55 (40/100) | 29/70 (64/172) |
| Group transfer | 25/60 (30/73) | 31/79 (46/131) | 40/109 (106/367) | 76/346 (6,951/7,643) |
| Balance read | 8/35 (8/25) | 10/36 (10/38) | 11/38 (15/55) | 13/44 (22/86) |

**The network's floor** is p50 8 ms and p99 16 ms on the median machine, and 16 and 30 ms on the slowest. That is a C program's time for four
sequential round trips to random peers, at the 3,450 packets a second that a server sends at 27,000/s. At that rate the median
machine is 56% busy, its loop takes 29% of one core, and the hosts steal 2% of the median machine's time and up to 18%.

#### Failures on 48 servers

Commit `8d08291` at 18,000/s, with `--cycle-rate 12 --hot-key-waiters 60`. p99 was 38 ms beforehand. **None of 4.6 million payments failed.** All
2,788 constructed cycles broke within 0.43 s, and none of 692 near-cycles had a victim.

| Event | Timeline |
|---|---|
| One server's packets are delayed by 40 ms, for 34 s | p99 is 140 to 1,090 ms for 5 s, then 45 ms. The server is reported as slow after 5 s, and as normal 9 s after the delay ends. |
| The busiest server loses power, and restarts 19 s later | p99 is 578 ms for one second. The return has no visible effect. |
| A zone is cut off for 60 s | 13,218/s in the first second, then the offered rate. p99 is 0.9 to 2.7 s for 5 s, then 36 to 89 ms. |
| The zone returns | p99 is 226 and 309 ms for two seconds. |

#### 400 servers

Commit `1e036e7`, with 60 three-core load generators and about 1.96 billion keys. Two machines had lost their network links, so 398
servers ran. They had just restarted on the data of earlier runs, whose hot counters were already striped.

```sh
probekv bench --connect db1:7400 --machines 60 --machine-index $I --run-id run-1 --client-threads 1 --skip-load \
  --customers 40000000 --fee-accounts 64 --wallets 2000 --cycle-rate 100 --hot-key-waiters 500 --warmup-seconds 20 \
  --rate 20000:10,50000:30,100000:20,150000:20,150000:120,150000:30,150000:25,150000:70,150000:25,300000:20,450000:10,150000:15
```

| Seconds | Offered/s | Event | Committed/s | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|---|
| 10 to 40 | 50,000 | | 49,954 | 16 | 64 | 0 |
| 40 to 60 | 100,000 | | 98,745 | 25 | 1,734 | 18 |
| **80 to 200** | **150,000** | | **148,924** | **94** | **6,189** | **0.9%** |
| 200 to 230 | 150,000 | Five servers get 40 ms of delay. None is reported as slow after about 15 s. | 148,526 | 87 | 6,095 | 0.6% |
| 230 to 255 | 150,000 | The leader of the top merchant's home key loses power | 148,912 | 82 | 6,545 | 0.7% |
| 255 to 325 | 150,000 | Its zone is cut off for 64 s. The offered rate returns after 2 s. | 146,266 | 178 | 6,898 | 2.5% |
| 325 to 350 | 150,000 | Healed | 147,204 | 111 | 6,627 | 1.5% |
| 350 to 370 | 300,000 | | 259,398 | 364 | 6,504 | 11% |
| 370 to 380 | 450,000 | | 306,876 | 720 | 6,214 | 29% |

- **No step met the SLO.** On other machines of the same kind, `eea03ff` had p50 63 ms, p99 672 ms and 0.7% failures at 150,000/s. It failed four
  times as many payments in a zone cut, and committed 223,528 of 300,000/s.
- **Lock convoys probably set the tail.** A checkout that pays several merchants holds an add on one while it waits behind a settlement of another. A
  settlement of the first then waits for it, and thousands of adds wait behind that. These chains lasted 5 to 10 s.
- At 150,000/s a payment took 11.0 messages, 15.3 server packets and 1,390 µs. Group transfers had p50 550 ms, and only a third of them committed.
- 35,917 constructed cycles broke within 2 s, and **2 later**; the slowest took 3.2 s, in the zone cut. Another 94 ended through a lost lock. None of
  8,961 near-cycles had a victim.
- Commit `570cb45` lets queued adds pass a blocked settlement. In a 60 s step at 150,000/s it committed 149,514/s, with p50 54 ms, p99 3,748 ms and
  0.7% failures. The chains remained.
- The network's floor was not measured at this size.

## Fourth series

Two runs on 400 two-core servers with 120 two-core generators and 2 billion keys. docs/performance.md has the second run's command.

### Run 23: `eda61c6`

The 120 generators were the best of 128. The audit passed (50,075,147 payments). Five servers were delayed and all were reported as slow.
A zone was cut off for about 42 s from step 11. Group transfers kept failing for about 30 s after the spike. All 36,187 constructed
cycles broke within 1.2 s, and 108 more ended through a lost lock. The floor's p99 was 55 to 69 ms.

| Step | Offered/s | Seconds | Committed/s | p50 ms | p99 ms | p99.9 ms | Failed | p99 under 50 ms from second | Under 250 ms from second |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0 to 60,000 | 10 | 29,627 | 32.0 | 204.8 | 493.8 | 0 (0.0000%) | never | never |
| 2 | 60,000 | 40 | 60,033 | 22.6 | 171.4 | 904.6 | 0 (0.0000%) | never | 31 |
| 3 | 0 | 30 | 45 | 16.4 | 82.1 | 90.4 | 0 (0.0000%) | 1 | 0 |
| 4 | 0 to 150,000 | 15 | 74,500 | 18.5 | 126.0 | 827.6 | 0 (0.0000%) | never | 11 |
| 5 | 150,000 | 30 | 149,892 | 31.8 | 368.3 | 986.8 | 7,891 (0.1753%) | never | 22 |
| 6 | 150,000 | 30 | 150,007 | 19.4 | 152.2 | 530.2 | 2 (0.0000%) | never | 3 |
| 7 | 300,000 | 15 | 271,202 | 225.6 | 1,939.3 | 3,935.3 | 332,184 (7.3684%) | never | never |
| 8 | 150,000 | 5 | 170,038 | 35.3 | 794.4 | 1,957.5 | 6,356 (0.8470%) | never | never |
| 9 | 150,000 | 25 | 149,136 | 18.7 | 130.5 | 2,470.7 | 23,026 (0.6139%) | never | never |
| 10 | 150,000 | 30 | 149,886 | 17.1 | 96.1 | 281.5 | 893 (0.0199%) | never | 10 |
| 11 | 150,000 | 30 | 145,186 | 60.7 | 6,471.9 | 22,880.4 | 116,079 (2.5791%) | never | never |
| 12 | 150,000 | 30 | 149,201 | 62.3 | 879.0 | 3,381.9 | 45,254 (1.0059%) | never | never |
| 13 | 150,000 | 30 | 149,248 | 26.6 | 194.9 | 2,202.7 | 27,600 (0.6133%) | never | never |
| 14 | 150,000 | 30 | 150,064 | 18.6 | 75.2 | 162.7 | 4 (0.0001%) | never | 0 |
| 15 | 450,000 | 10 | 315,186 | 427.1 | 2,726.6 | 4,812.9 | 1,221,608 (26.8061%) | never | never |
| 16 | 150,000 | 20 | 157,451 | 23.8 | 591.4 | 4,536.2 | 31,317 (1.0441%) | never | never |

### Run 24: `9582fb2`

The generators were not screened. The audit passed (67,452,012 payments). Five servers had 40 ms of delay from about second 407.
I applied the power loss and the zone cut too late, during the audit, so this run measures neither. Step 5's tail is probably JIT compilation.

| Step | Offered/s | Seconds | Committed/s | p50 ms | p99 ms | p99.9 ms | Failed | p99 under 50 ms from second | Under 250 ms from second |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0 to 60,000 | 10 | 29,751 | 28.9 | 245.4 | 541.5 | 0 (0.0000%) | never | never |
| 2 | 60,000 | 45 | 60,023 | 19.3 | 112.3 | 267.6 | 0 (0.0000%) | never | 0 |
| 3 | 0 | 120 | 10 | 17.3 | 58.2 | 217.4 | 0 (0.0000%) | 1 | 1 |
| 4 | 0 to 150,000 | 15 | 74,568 | 17.3 | 113.9 | 230.9 | 0 (0.0000%) | never | 0 |
| 5 | 150,000 | 60 | 149,967 | 22.8 | 262.0 | 1,190.2 | 509 (0.0057%) | never | 24 |
| 6 | 150,000 | 120 | 150,056 | 15.7 | 55.5 | 109.6 | 0 (0.0000%) | never | 0 |
| 7 | 300,000 | 15 | 279,052 | 194.7 | 1,780.9 | 3,298.2 | 204,218 (4.5378%) | never | never |
| 8 | 150,000 | 5 | 171,348 | 26.1 | 598.9 | 1,032.1 | 2,460 (0.3283%) | never | 4 |
| 9 | 150,000 | 20 | 150,034 | 16.7 | 100.7 | 324.4 | 0 (0.0000%) | never | 17 |
| 10 | 150,000 | 30 | 150,094 | 16.3 | 81.2 | 323.7 | 0 (0.0000%) | never | 12 |
| 11 | 150,000 | 30 | 149,919 | 16.4 | 57.9 | 106.3 | 0 (0.0000%) | never | 0 |
| 12 | 150,000 | 65 | 150,020 | 16.1 | 50.4 | 89.1 | 0 (0.0000%) | 62 | 0 |
| 13 | 150,000 | 25 | 150,082 | 16.2 | 57.1 | 294.2 | 0 (0.0000%) | never | 4 |
| 14 | 450,000 | 10 | 338,931 | 371.0 | 2,341.1 | 4,041.0 | 1,018,032 (22.3886%) | never | never |
| 15 | 150,000 | 15 | 159,337 | 19.6 | 495.7 | 943.4 | 3,926 (0.1742%) | never | 6 |

## Fifth series

One cluster of 48 two-core servers and 20 two-core generators, for 22 core-hours. The build was `2294d84` with
[stripe-release.patch](../experiments/stripe-release.patch), which was [rejected afterwards](../decisions/striped-counters.md#a-locking-read-that-releases-its-stripes).
It acts only when a locking read waits 200 ms for a stripe. All three audits passed.

### Run 25: faults

```sh
probekv bench --connect db1:7400 --machines 20 --machine-index $I --run-id run-1 --client-threads 1 --customers 4800000 \
  --fee-accounts 8 --merchants 1200 --wallets 240 --cycle-rate 12 --hot-key-waiters 60 --warmup-seconds 20 \
  --rate 18000:30,18000:20,22500:12,27000:12,18000:10,18000:15,18000:10,18000:15,18000:10,18000:15,18000:20,18000:8,18000:52,18000:20
```

Counting the warm-up, the delay lasted from second 94 to 119, the kill from 130 to 140, the power loss from 150 to 165, and the zone cut from
185 to 245. The power loss had a fixed target, so the top merchant's
leader got only SIGKILL. The zone cut failed no payment, so the failures of run 23 remain unexplained.

**None of 4.9 million payments failed in a run with all the faults below.** Without faults, p99 was 35 ms at 18,000/s, 36 ms at 22,500/s and
55 ms at 27,000/s, in steps of 12 to 20 s. The hosts then stole about 2% of the median machine's time, and up to 37%.

| Event at 18,000/s | Effect |
|---|---|
| Two servers get 40 ms of delay for 25 s | p99 is up to 744 ms for 9 s, and then 36 ms. |
| The top merchant's leader gets SIGKILL | p99 is 102, 210 and 54 ms in three seconds. |
| Another server loses power | p99 is 442 ms for one second. |
| A zone is cut off for 60 s | 13,358/s commit in one second. p99 is about 1.1 s for 2 s, and then 47 to 59 ms by step. |
| The zone returns | p99 is 164 and 142 ms in two seconds. |

All 2,983 constructed cycles ended within 0.7 s, one of them through a lost lock.

### Runs 26 and 27: spikes

3 ms of delay and 12 ms of jitter, with `--wallets 20000 --warmup-seconds 10 --rate 50000:10,50000:15,150000:10,50000:5,50000:20` and no
cycles or hot key. Cells are p99 in ms, with failed payments in parentheses. All but 19 failures were `OVERLOADED`.

| Merchants | First step | Before | Spike | Next 5 s | Next 20 s | Committed/s in the spike | Settlements' p99 |
|---|---|---|---|---|---|---|---|
| 1,200 | 614 (1) | 1,332 (2,412) | 5,264 (295,770) | 2,112 (624) | 1,134 (0) | 115,110 | 16.9 s |
| 3,300 | 415 (0) | 395 (0) | 2,902 (120,177) | 1,496 (4,023) | 754 (1,792) | 131,972 | 4.8 s |

Neither collapsed, but both are worse than the [earlier runs](../decisions/commit-attempts.md#runs-on-48-real-servers). The patch has such an effect in simulation.
The hosts also stole 4 to 9% of the median server's time, and 30 to 57% of the worst one's. These two causes were not separated.

## Sixth series

One cluster of 48 two-core servers with pre-touched heaps, 20 two-core generators and one machine for the operator's commands, for 28 core-hours.
The servers ran `7afe1bf` unchanged. The generators had a [patch](../experiments/failure-reasons.patch) that counts error messages. The four runs followed each other
on the same data, once each, so only the first began with cold JVMs and without stripes. All four audits passed, and no server exited.
[Performance](figures-before-2.0.0.md#faults-on-48-servers) has the commands.

### Run 28: a spike with 3,300 merchants

| Offered/s | Seconds | Committed/s | p50 ms | p99 ms | p99.9 ms | Failed | Settlements' p99 | Packets a payment | Steal %, median and highest |
|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 10 | 9,965 | 81.1 | 138.5 | 246.4 | 0 | 193 | 7.75 | 0.4, 22.3 |
| 50,000 | 20 | 49,594 | 119.3 | 409.5 | 626.7 | 0 | 546 | 4.38 | 5.6, 13.1 |
| 50,000 | 20 | 50,116 | 107.1 | 307.1 | 498.3 | 0 | 361 | 4.66 | 3.4, 11.5 |
| 150,000 | 10 | 112,627 | 371.8 | 1,782.4 | 3,308.3 | 341,192 | 6,803 | 1.80 | 10.3, 13.6 |
| 50,000 | 5 | 59,717 | 133.6 | 679.5 | 1,534.5 | 1,228 | 3,202 | 3.96 | 6.9, 13.4 |
| 50,000 | 10 | 50,104 | 113.9 | 377.8 | 527.1 | 0 | 468 | 4.82 | 5.2, 11.2 |
| 50,000 | 20 | 50,063 | 109.0 | 316.8 | 475.1 | 0 | 423 | 4.85 | 3.9, 12.5 |

### Run 29: a spike with 1,200 merchants

| Offered/s | Seconds | Committed/s | p50 ms | p99 ms | p99.9 ms | Failed | Settlements' p99 | Packets a payment | Steal %, median and highest |
|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 10 | 9,992 | 81.4 | 143.0 | 223.3 | 0 | 218 | 7.86 | 0.6, 14.6 |
| 50,000 | 20 | 49,715 | 119.9 | 453.6 | 650.3 | 0 | 1,561 | 4.97 | 4.9, 11.3 |
| 50,000 | 20 | 50,009 | 133.6 | 666.8 | 3,161.6 | 6 | 2,950 | 5.11 | 7.0, 12.5 |
| 150,000 | 10 | 114,164 | 402.3 | 2,372.6 | 9,251.8 | 311,769 | 16,562 | 1.96 | 10.1, 13.8 |
| 50,000 | 5 | 61,220 | 167.1 | 924.6 | 7,905.8 | 1,674 | 18,516 | 4.24 | 9.3, 13.3 |
| 50,000 | 10 | 50,141 | 153.4 | 631.4 | 3,555.6 | 0 | 16,418 | 5.30 | 8.5, 13.5 |
| 50,000 | 20 | 50,143 | 146.6 | 619.2 | 1,041.7 | 0 | 9,964 | 5.35 | 7.4, 13.8 |

p99 was about 500 ms for the first 13 s of the step before the spike, and up to 1,157 ms in its last seconds. So the recovery is measured against a high value.
Against the step before that one, the ratio is 1.39.

### Run 30: faults

| Offered/s | Seconds | Committed/s | p50 ms | p99 ms | p99.9 ms | Failed | Settlements' p99 | Packets a payment | Steal %, median and highest |
|---|---|---|---|---|---|---|---|---|---|
| 18,000 | 25 | 18,029 | 17.3 | 59.0 | 103.3 | 0 | 66 | 8.18 | 2.0, 20.6 |
| 18,000 | 175 | 18,009 | 18.0 | 78.5 | 698.5 | 0 | 105 | 6.99 | 2.0, 26.8 |

Counting the warm-up, the leader of the top merchant's home key was off from second 55 to 75, and its zone was cut off from 107 to 167.
The network floor's p99 was 27 ms. The power loss gave two seconds with a p99 of 69 and 535 ms, then 42 ms; the cut 1,100 and 773 ms, then 79 ms; and the
zone's return 227 and 375 ms, then 48 ms. All 2,306 constructed cycles ended within 0.72 s.
Two generators had a p99 of 111 and 86 ms in the first step. 47 attempts got `ABORTED`. Four had an undecided or aborted earlier writer. The other 43,
all during the cut, "waited for an overloaded key while it blocked another lock holder". 12 cycles and 4 near-cycles could not be set up; none of the other 553 near-cycles had a victim.

### Run 31: rising overload

The slow network and 3,300 merchants, with `--warmup-seconds 8`.

| Offered/s | Seconds | Committed/s | p50 ms | p99 ms | p99.9 ms | Failed | Settlements' p99 | Packets a payment | Steal %, median and highest |
|---|---|---|---|---|---|---|---|---|---|
| 80,000 | 8 | 79,733 | 171.6 | 654.1 | 1,265.4 | 0 | 961 | 3.61 | 10.0, 13.6 |
| 120,000 | 8 | 116,760 | 231.6 | 1,162.1 | 2,258.2 | 713 | 4,777 | 2.28 | 10.4, 14.8 |
| 160,000 | 8 | 136,240 | 334.6 | 1,623.7 | 3,231.5 | 185,241 | 9,126 | 1.74 | 10.3, 13.1 |
| 320,000 | 10 | 151,987 | 469.8 | 1,749.5 | 3,836.7 | 1,766,956 | 8,235 | 1.45 | 9.6, 12.8 |

One attempt got `ABORTED`, with the reason of the 43 above.

### Failures by reason

| Code | Reason | Run 28 | Run 29 | Run 31 |
|---|---|---|---|---|
| `OVERLOADED` | The servers are too busy to start the transaction | 333,512 | 283,001 | 1,815,972 |
| `OVERLOADED` | A shard has too many unanswered commits | 8,075 | 25,733 | 42,563 |
| `OVERLOADED` | Calls arrive faster than the client can start them | 833 | 4,697 | 94,375 |
| `LOCK_TIMEOUT` | A shard did not grant a lock in time | 0 | 18 | 0 |

### Against the targets

| Target | 3,300 merchants | 1,200 merchants |
|---|---|---|
| p99 from 5 s after the spike is within 1.25 times its earlier value | 1.23 | 0.95 |
| Nothing fails after that | Met | **Missed:** 18 earlier arrivals fail 25 to 32 s after the spike. They are probably settlements; failures are not recorded by type. |
| A third of the merchants at most doubles the earlier p99 | | **Missed:** 2.17 times, with 36% of them |
| No `ABORTED` from adds or striping | None at all | None at all |
| At twice the capacity or more, 90% of the peak commits, with no more packets | Met at 320,000/s: the highest rate of all steps, and 1.45 packets against 1.74 | Not measured |
| Refusals within 250 ms | **Missed:** p99 1,386 ms in the spike, and 1,157 ms at 320,000/s | **Missed:** p99 1,439 ms |
| `status`, `locks` and `transactions` answer within 5 s | 81 calls through both runs took at most 2.5 s, with the JVM's start | |

An idle counter's first 20,000 adds a second were not measured.

## Seventh series

One cluster of 48 two-core servers and 20 two-core generators, for 29.3 core-hours. It compares `10da494` with `c578119`, which has the
second round of [CPU optimizations](payment-cost.md) among 30 commits. Neither build had a patch.

### Run 32: two builds, alternately

**The optimizations have no measurable effect at these rates.** Median CPU per payment differs by under 1%, and the ranges of all figures overlap.
The gain on one machine, about 11 µs a payment, would be 1 to 1.5% here, which this run cannot resolve.
No payment failed after the warm-up, and both audits passed (5.6 million payments each). Cells are the median and range of six 14 s steps.

| Offered/s | Build | p50 ms | p99 ms | Failed | Server CPU a payment, µs |
|---|---|---|---|---|---|
| 18,000 | `10da494` | 13.2 (12.0-14.6) | 37.0 (31.1-54.1) | 0 | 965 (938-1,010) |
| 18,000 | `c578119` | 13.3 (12.9-14.6) | 39.1 (35.2-46.1) | 0 | 966 (949-979) |
| 27,000 | `10da494` | 16.7 (15.4-17.0) | 50.6 (45.5-75.1) | 0 | 727 (700-737) |
| 27,000 | `c578119` | 16.5 (15.3-17.9) | 48.0 (41.0-69.4) | 0 | 723 (709-733) |

The servers used 17.4 cores at 18,000/s and 19.5 at 27,000/s, so an additional payment cost about 240 µs. Most CPU time is therefore probably spent
per turn and per packet, not per payment. That was not profiled, and neither build was driven to its capacity.

Each machine ran one server of each build, with a pre-touched heap, so that the JVMs stayed warm. The builds formed separate clusters, and one was idle
while the other had load. An idle server used about 5% of a core. That is in the machine's CPU time below, with the tunnels, and may raise both builds' latency.

```sh
probekv bench --connect $ALL --machines 20 --machine-index $I --run-id $BUILD --client-threads 1 --customers 4800000 --fee-accounts 8 \
  --merchants 3300 --wallets 20000 --seed 1 --warmup-seconds 10 --rate 13000:60,0:3,$STEPS
```

`$STEPS` had twelve periods: `18000:6,18000:14,27000:2,27000:14,0:3` for the loaded build, and `0:39` for the other. Both builds shared the first 70 s,
with cold JVMs; 19,472 and 18,136 payments then failed with `OVERLOADED`. Every step below committed its offered rate within 0.6%.

| Offered/s | From second | Build | p50 ms | p99 ms | p99.9 ms | Server CPU, µs | Machine CPU, µs | Steal %, median and highest |
|---|---|---|---|---|---|---|---|---|
| 18,000 | 79 | `10da494` | 13.4 | 39.9 | 58 | 1010 | 2,783 | 0.7, 22.4 |
| 18,000 | 118 | `c578119` | 13.2 | 42.4 | 88 | 978 | 2,712 | 0.6, 24.0 |
| 18,000 | 157 | `c578119` | 13.4 | 40.3 | 60 | 972 | 2,693 | 0.7, 20.3 |
| 18,000 | 196 | `10da494` | 12.6 | 32.9 | 47 | 968 | 2,780 | 0.7, 15.7 |
| 18,000 | 235 | `10da494` | 12.0 | 31.1 | 46 | 961 | 2,703 | 0.7, 15.9 |
| 18,000 | 274 | `c578119` | 12.9 | 37.9 | 64 | 953 | 2,713 | 1.3, 27.2 |
| 18,000 | 313 | `c578119` | 13.2 | 35.2 | 58 | 979 | 2,748 | 1.8, 15.7 |
| 18,000 | 352 | `10da494` | 13.4 | 42.6 | 74 | 939 | 2,680 | 0.9, 26.7 |
| 18,000 | 391 | `10da494` | 13.0 | 34.1 | 50 | 938 | 2,666 | 1.3, 18.3 |
| 18,000 | 430 | `c578119` | 14.4 | 36.8 | 50 | 959 | 2,725 | 1.6, 16.9 |
| 18,000 | 469 | `c578119` | 14.6 | 46.1 | 84 | 949 | 2,685 | 1.7, 21.5 |
| 18,000 | 508 | `10da494` | 14.6 | 54.1 | 93 | 985 | 2,744 | 1.9, 19.1 |
| 27,000 | 95 | `10da494` | 16.6 | 51.3 | 77 | 732 | 2,068 | 1.0, 21.8 |
| 27,000 | 134 | `c578119` | 17.3 | 59.0 | 104 | 733 | 2,075 | 1.3, 21.3 |
| 27,000 | 173 | `c578119` | 15.3 | 47.0 | 70 | 724 | 2,033 | 0.9, 19.1 |
| 27,000 | 212 | `10da494` | 15.9 | 45.5 | 92 | 722 | 2,069 | 1.2, 17.4 |
| 27,000 | 251 | `10da494` | 15.4 | 46.5 | 69 | 737 | 2,068 | 1.4, 14.1 |
| 27,000 | 290 | `c578119` | 15.3 | 42.5 | 67 | 722 | 2,061 | 1.6, 17.4 |
| 27,000 | 329 | `c578119` | 15.9 | 41.0 | 62 | 718 | 2,044 | 1.6, 17.2 |
| 27,000 | 368 | `10da494` | 16.7 | 54.3 | 81 | 731 | 2,077 | 1.5, 20.9 |
| 27,000 | 407 | `10da494` | 16.9 | 49.9 | 73 | 700 | 2,012 | 1.5, 17.6 |
| 27,000 | 446 | `c578119` | 17.1 | 49.0 | 73 | 726 | 2,050 | 1.9, 16.9 |
| 27,000 | 485 | `c578119` | 17.9 | 69.4 | 143 | 709 | 2,018 | 2.0, 22.3 |
| 27,000 | 524 | `10da494` | 17.0 | 75.1 | 140 | 704 | 2,043 | 2.2, 17.4 |

## Eighth series

One cluster of 48 two-core servers with pre-touched heaps and 20 two-core generators, for 29.3 core-hours. It measures `6c93850`, after the core's
packages were restructured, against `f3ad843`, 53 commits earlier. Neither build had a patch. Each run was made once, and all three audits passed.

### Run 33: before and after the restructuring

**The restructuring has no measurable cost at 18,000/s.** The median server CPU per payment is 854 µs before it and 850 µs after it. The newer build's
lower p99 is no evidence of a gain: the older build's two slow steps also had the most steal time and the highest network floor.

The method and options are those of run 32, with `--warmup-seconds 0 --rate 0-13000:25,13000:55,0:8,$STEPS`. `$STEPS` had six periods:
`18000:6,18000:30,0:8` for the loaded build, and `0:44` for the other. No payment failed, of 2.8 million for each build.

| From second | Build | Committed/s | p50 ms | p99 ms | p99.9 ms | Floor's p99 ms | Server CPU, µs | Generator CPU, µs | Messages a payment | Steal %, median and highest |
|---|---|---|---|---|---|---|---|---|---|---|
| 94 | `f3ad843` | 17,980 | 15.4 | 69.6 | 132 | 43.9 | 897 | 204 | 6.05 | 6.2, 43.1 |
| 138 | `6c93850` | 17,990 | 11.7 | 43.7 | 84 | 30.2 | 858 | 192 | 6.08 | 3.1, 25.2 |
| 182 | `6c93850` | 18,022 | 13.0 | 46.5 | 76 | 34.2 | 850 | 197 | 6.00 | 3.6, 40.1 |
| 226 | `f3ad843` | 18,016 | 13.0 | 53.4 | 143 | 42.1 | 845 | 198 | 6.02 | 5.5, 37.9 |
| 270 | `f3ad843` | 17,926 | 11.4 | 42.9 | 66 | 31.7 | 854 | 190 | 6.09 | 4.5, 41.7 |
| 314 | `6c93850` | 17,924 | 11.8 | 46.2 | 81 | 25.4 | 841 | 188 | 6.03 | 4.2, 25.7 |

One build's steps differ by 2 to 6% in CPU, so a smaller cost would not show. Neither build was driven to its capacity.

### Run 34: faults

This repeats run 30 on the `6c93850` servers of run 33, after the other build's were killed. [Performance](figures-before-2.0.0.md#faults-on-48-servers)
has the command and the chart. [A script](fleet-runs-zone-loss.py) draws it from the [figures of each second](fleet-runs-zone-loss.csv). Those are the
output of `bin/bench-summary --timeline`, which merges all generators' histograms and counts a payment in the second in which it ends.

**No payment failed, but p99 was worse than in run 30, and within 50 ms in only 14 of 200 seconds.** Seconds include the warm-up.

| Seconds | Phase | Committed/s | p50 ms | p99 ms | p99.9 ms | Floor's p99 ms | Steal %, median and highest |
|---|---|---|---|---|---|---|---|
| 20 to 45 | The first step | 17,973 | 13.4 | 66 | 159 | 42 | 4.8, 43.3 |
| 57 to 60 | Power loss | 17,938 | 15.1 | 463 | 937 | 38 | 2.8, 43.5 |
| 60 to 75 | The server is down | 18,009 | 12.9 | 60 | 94 | 36 | 4.3, 44.9 |
| 75 to 107 | It has restarted | 17,989 | 13.0 | 71 | 149 | 40 | 5.4, 42.3 |
| 107 to 110 | Zone cut | 17,942 | 27.8 | 1,082 | 1,805 | 31 | 2.1, 39.9 |
| 110 to 167 | The zone stays cut off | 18,026 | 22.2 | 100 | 251 | 49 | 3.5, 41.2 |
| 167 to 169 | The zone returns | 18,042 | 29.5 | 211 | 337 | 41 | 2.8, 37.5 |
| 169 to 220 | Afterwards | 18,001 | 12.9 | 68 | 179 | 42 | 4.2, 40.6 |

- The power loss, the cut and the return came at seconds 57.7, 107.5 and 167.5, each within 0.5 s. The floor counts only probes that were
  answered, 357 of 2,559 while the zone stayed cut off. No generator was in that zone.
- **The cut missed the top merchant's new leader.** It hit zone b, that of the server that had lost power, and the leadership had moved to zone c.
- The server restarted at second 75.4 without its sync counter, as after a reboot. Its 12 replicas had recovered 7 s later.
- The first step's p99 is 7 ms above run 30's, and the floor's 15 ms. The median steal time was 4.8% against 2.0%, and one generator's exceeded 50%
  ([each machine's](fleet-runs-steal.csv), over seconds 20 to 220). Given run 33, the machines are the likely cause, but `7afe1bf` was not run on them.
- p99 also exceeded 200 ms in seconds 39, 112, 113, 127, 184 and 218. The causes were not isolated.
- Clients retried 6,360 `UNAVAILABLE` attempts, and 94 got `OUTCOME_UNKNOWN`. 131 got `ABORTED`, against 47 in run 30: 71 within 3 s of the power loss,
  and 60 within 5 s of the cut. Their reasons were not recorded.
- One of the 2,347 cycles ended through a lost lock. 5 cycles and 2 near-cycles could not be set up; none of the other 594 near-cycles had a victim.
