# Congestion that feeds itself

On 400 real servers, packets per payment doubled in a collapse, and nearly every shard had transactions in doubt with no machine lost.

Figures are single runs with seed 1, and simulated unless stated. The settlement and refund shares are 0, which excludes lock chains.
Each scenario is `bin/simulate timeline --shares settlement=0,refund=0 --packets` with these options:

| Scenario | Options |
|---|---|
| Hot | `--packet-micros 200 --servers 60 --clients 30 --max-slowdown 1.3 --fee-accounts 4 --no-stripes --wallets 4000 --rate 3000:3,8000:7,3000:5,3000:2` |
| Hot 400 | `--clients 60 --no-stripes --fee-accounts 1 --rate 1500:2,8000:6,1500:4,1500:1` |
| Dense | `--packet-micros 250 --merchant-skew 0.3 --servers 36 --clients 24 --max-slowdown 1.3 --fee-accounts 640 --wallets 20000 --no-scenarios --rate 2500:2,34000:5,34000:3,2500:5,2500:2` |
| Sparse | `--packet-micros 126 --merchant-skew 0.3 --servers 120 --clients 18 --fee-accounts 640 --wallets 20000 --no-scenarios --rate 15000:2,30000:5,70000:6,15000:4,15000:1` |
| Cut | `--servers 12 --clients 4 --wallets 2000 --rate 30000:3,30000:4,30000:2 --fault 3=CUT_ZONE` |
| Hot failover | `--servers 39 --fee-accounts 1 --no-stripes --max-slowdown 1 --no-scenarios --wallets 4000 --rate 14600:1,14600:1,14600:4,14600:1 --fault 2=POWER_LOSS` |

## The cause

With `c272b4d`, Hot did not recover. In the 8 s after its spike, p99 was 10 s and a payment cost 27.6 packets instead of 20. Link pings were 4.1 of them,
replies to clients' pings 2.0, leader searches 2.0, owner checks 1.7 and vote queries 1.4. The hot servers stayed saturated.

The round-trip baseline was the minimum of 2 to 4 s. A standing queue therefore became the baseline, and every control saw no delay.
The timeouts also grew by at most 400 ms, and resends and owner checks did not grow at all.

## Decisions

| Rule | What it replaces |
|---|---|
| One baseline for each peer, which rises by 16 ms a second after 2 s | A two-window minimum in each log sender |
| Every timeout between servers adds eight queueing delays, up to 2 s | Fixed resend, owner-check, unavailability and relay times |
| Repair packets beyond 400 a second become a backoff for repetitions | Nothing bounded their sum |
| The deferred follower's timeout has no upper limit | The fixed 20 ms |
| No ping on a link with recent input; clients ping after half their timeout | A ping with every reply to a search or check; 150 ms |
| The client sends 1.5 starts for each accepted one while it is refused | Nothing: a new mechanism |

A budget that refuses messages was rejected without a run. The oldest transactions of the first shard would take every token, and a refused first search
would delay a failover. A charge that lengthens only the repetitions has neither fault, and needs no check at the senders.

With all of them, Hot has a p99 of 57 ms from 5 s after the spike, and nothing fails then. Sparse serves its doubled load for 5 s with one
`OVERLOADED` attempt, commits 64,000 of 70,000/s at 6.7 packets each, and has a p99 of 106 ms in the fourth second afterwards.

## Each mechanism removed in turn

These runs had a baseline that rose by 8 ms a second from the start. The switches were temporary.

| Hot | Committed/s of 8,000 | Packets per payment | Failed in the spike | p99 ms in the next 5 s | Then |
|---|---|---|---|---|---|
| Nothing removed | 6,618 | 16.0 | 9,623 | 193 | 64 |
| Timeouts that follow the delay | 6,205 | 17.6 | 12,401 | 684 | 109 |
| The slow baseline (200 ms a second instead) | 7,497 | 17.6 | 3,741 | 2,081 | 121 |
| Later pings of clients | 6,340 | 16.8 | 11,383 | 311 | 69 |
| Fewer link pings | 6,641 | 16.2 | 9,220 | 279 | 63 |
| The unlimited follower timeout | 6,614 | 15.9 | 9,333 | 216 | 59 |
| The deferred follower | 6,268 | 18.9 | 12,252 | 459 | 73 |
| The packet gap | 6,822 | 15.7 | 8,142 | 494 | 72 |
| The prepare limit | 7,836 | 15.7 | 838 | 1,286 | 63 |

The follower timeout shows no gain here, because a round trip rarely exceeds 20 ms outside the hot servers.

| Removed | Scenario | With it, and without |
|---|---|---|
| Repair budget | Hot 400 | p99 164 and 688 ms; 0 and 1,671 failed. It never binds on 60 servers, or in a zone cut of 120. |
| Client's throttle | Dense | 17,464 and 7,319 commits/s; 4.0 and 9.4 packets each |
| Network delay in the queueing delay | Sparse | Doubled load: p99 934 and 2,638 ms. From 4 s after the spike: 77 and 561 ms. But 39,928 and 594 failed in the spike. |
| The same | Dense | **17,464 and 34,086 commits/s** at a similar latency |
| Start rate | Dense | **17,464 and 31,890 commits/s**; p99 in the next 5 s 664 and 2,130 ms |
| Short waits after 4 s of overload | Dense | 17,464 and 21,074 commits/s; p50 1,073 and 1,393 ms |
| Backlog limit | Dense | No difference. Its gain is in collector pauses; see [admission](admission.md). |
| The backlog's exception for failovers | Cut | 462 and 8,481 failed in the first 4 s |
| Outage credits | Cut | 462 and 1,488 failed in the first 4 s |
| `UNAVAILABLE` from a new leader's prepare limit | Hot failover | 0 and 4,266 failed |
| Permits | `--servers 12 --clients 4 --wallets 24 --rate 4000:2,10000:6,10000:6,4000:3` | 69 and 16 group transfers/s; p50 142 and 6,980 ms |
| Label limits | The command in [load control](load-control.md) | p50 4.5 and 10.7 s; 2,783 and 19,143 lock timeouts |

The thrashing abort, the long-queue refusal, the limit of 1,000 transactions in doubt and the probe budget's dependence on the delay changed no figure,
because no run reached them. That is no evidence either way, so they stay. The bounds on memory, bulk work, key loads and replies were not
removed: payments do not reach them.

**Shedding by network delay costs throughput on dense connections.** In the model, data joins a packet that still waits, so on 36 servers a longer queue
only fills packets. On 120 servers the same removal made the doubled load worse. Real tunnels also drop packets from a long queue, which
the model does not, so the signal stays.

## Real processes

Six servers on five CPUs with a zone round trip of 10 ms, and the generator on eleven others, at 12,000/s, then 150,000/s for 9 s. The rest of the machine was busy.

| Build | Committed/s in the spike | p50 ms | p99 ms 4 to 7 s after it |
|---|---|---|---|
| `c272b4d`, two runs | About 21,000; 19,410 | Up to 4,400; 4,555 | Over 7,000 by completion time; 1,562 |
| The first throttle | 32,491 | 405 | 52 |
| The final throttle | 32,496 | 731 | 78 |

With nine servers and the generator on the same 16 CPUs, runs without settlements committed 111,000/s with `c272b4d`, and 73,000 to 90,000/s with
three intermediate builds. With the full mix, a later build committed 39,848/s and needed 7 s to recover. The generator reached its limit of
pending calls in three of these five runs. They were not repeated on an idle machine, so a regression is not excluded.

## What failed

- **Holding the peak of the delay**, so that the start rate recovers slowly. At 0.05 ms per ms it halved the commits of a packet-bound fleet. At 0.1 it cost
  8%, and at 0.2 real servers committed 25,742 instead of 32,491/s. Locks were held about as long, since the queue is what fills packets.
- **A least prepare limit of 64.** Hot recovered at once, but committed 4,865/s and failed 21,523 payments. With 2,048 it took 3 s and failed 1,989. It is 512.
- **Counting a start as accepted when it is sent**, less the refusals. Late refusals cancelled every count, and real clients alternated each second
  between sending nothing and everything.
- **A baseline that rose at once.** It followed the jitter, so the packet gap shrank: 12.1 instead of 9.7 packets per payment in Hot failover, before its fault.
  With a 2 s hold and 8 ms a second, saturated servers throttled themselves to 88% busy.
- **Letting a burst's entries keep their turn** when overload begins. With 100 coordinators their refusals only came later.

## A slower rise of the baseline

The first unit test required 220 ms of a standing 300 ms queue after 10 s, and a rise of 16 ms a second leaves 172 ms. [This variant](../experiments/congestion-slow-baseline.patch)
rises by 16 ms a second up to 40 ms, and then by 7. By calculation it leaves 221.5 ms, and still adopts a route that is 40 ms longer in 4.5 s. Cells are seeds 1 to 3 on `6757dbb`.

| | 16 ms a second (kept) | The variant |
|---|---|---|
| Hot: committed/s in the spike | 6,319, 6,021, 6,084 | 6,245, 6,103, 6,079 |
| Hot: p99 ms in the next 5 s | 1,028, 1,557, 1,827 | 1,278, 1,688, 1,565 |
| Dense: committed/s in the spike's last 3 s | 18,281, 18,995, 18,620 | **14,966, 16,540, 14,993** |

It gains nothing, and reporting more of the queue makes Dense shed more. Any curve that passes the old test is lower than the kept one from 7 s on.

## Still open

- Locks are held for about 400 ms at the peak of throughput, against 30 ms at normal load.
- In an overload's first 4 s, a refusal can take 1.5 s.
- RESP clients and older Java clients have no throttle.

A second curve that passes the old test, with 8 ms a second from 4 s on, was committed without a measurement, and undone for this reason.

## Single failures of `simulate recovery`

Seeds 22 and 25 each missed the limit of 1.25 times the earlier p99 on some commits, and passed on others. A trace of seed 22, at 1.27, shows no lasting congestion: no payment fails, and the median is unchanged.
Settlements move one second's p99 between 175 and 440 ms even before the cut. The eight leaderships that return to the healed zone fall into the measured 15 s, and two of those seconds have 524 and 610 ms.

Without any disturbance, 12 seeds give ratios from 0.82 to 1.14. With theirs, seeds 20 to 43 then gave 0.82 to 1.19, and all passed. Neither the limit nor the product was changed for this.
