# Stripes inflated the permit pool, and group transfers never recovered

This is the cause that [the earlier entry](long-queues-emptied-the-pool.md) left open.

## Theory

A wallet's utilization is its locks a second times their hold time: 2.8 a second times about 50 ms, or 14%, on [twelve machines](../measurements/twelve-machines.md).
A transaction that waits keeps its wallets, so the hold time grows with the utilization. Beyond about 0.4 open transactions a wallet, each further one lowers throughput.
The arrivals then exceed the commits for good, although the same load was harmless before. Only the pool prevents that, and its size is 0.08 to 0.5 permits for each *counted key*.
So the count must be right within a factor of about four.

## Cause

A settlement locks a merchant's base key, and then its 48 stripes. Each stripe's call has its own wait id, so all but one counted as a third or later lock. They wait for adds, and so
were marked. The next settlement then needed a permit for them, which counted them as keys on which transactions start.

The stripes outnumbered the wallets more than ten to one. **The pool's least size was then one permit a wallet or more,** which no adaptation could lower. Nothing shows until a stall fills the pool.
After that, the pool either has a backlog and refuses most transfers, or has none, so that the limit on the depth of waits is off and transfers end in `LOCK_TIMEOUT`. The twelve machines had shown both.

The earlier simulations had only group transfers, so they had no stripes. The new gauge `permits_keys` showed the fault at once: it kept rising beyond the number of wallets.

Wrong guesses, all tested on group transfers alone or beside few stripes, which recovered within 4 s:

| Guess | Observation |
|---|---|
| Uneven delays drive the limit to its floor, where it is too low | It halves in a stall, and rises again under the next backlog. |
| The repair budget drops deadlock probes, since 11 peers can exceed 400 packets a second | The backoff reached 541 ms with one loop a server. Probes are dropped from 900 ms. |
| Real pauses differ from simulated ones | Six real servers with 5 to 40% of pauses recovered too. |

## Fix

**A key is congested only while transactions take it as a third lock, and a striped counter never is.**

1. No part of a striped counter is marked, or counts as stalled.
2. A first lock under a backlog no longer renews or confirms its key's mark. Before, any merchant or customer that had stalled once stayed in the pool for as long as its backlog lasted.
   A third lock now renews the mark instead. This replaces the shard's "time of the last third lock".
3. Waiting adds are no long queue, since they are granted together.

It adds no message and no state, at any cluster size. It removes up to 96 permit messages from a settlement.

## Results

The simulated `payments` mix at a quarter of the size, one seed:

```sh
bin/simulate timeline --load-control --no-scenarios --servers 12 --shards 48 --clients 6 --wallets 500 --fee-accounts 16 --merchants 2500 \
  --slowdown 0.15 --max-slowdown 1 --delay-ms 3 --jitter-ms 3 --steal-ms 20 --steal-sigma 0.5 --rate 0-39750:6,39750:54 \
  --fault 20=DELAY,28=RECOVER,38=CUT_ZONE,46=HEAL --targets 2,3,4
```

| | Before | After |
|---|---|---|
| Counted keys, and the limit, before the first fault | 4,222 and 680 | 500 and 84 |
| The same at the end | 7,585 and 806 | 493 and 78 |
| Failed payments a second, from 2 s after the zone's return | 172 to 331, of about 420 group transfers | 0 |
| Group transfers of the whole run: committed and failed a second, p99 | 273, 127, 8.8 s | 401, 15, 1.9 s |

Each change alone, with 400 wallets and 200 striped merchants, 20 s after a delay of 10 s:

| Build | Counted keys | Permit holders | Refusals after the delay |
|---|---|---|---|
| Before | 4,943 | 403 | 2,058, and continuing |
| The first change | 406 | 35 | 0 |
| All three | 404 | 30 | 0 |

So the second and third show no gain there. They close the same fault by a slower way, which was found by reading; `CongestedKeysTest` covers the second.

**Real processes.** [Six servers on six CPUs](../experiments/uneven_servers.py) had zones 20 ms apart, 5 to 30% of random pauses, 400 wallets and 100 striped merchants. One run each:

| Two servers pause for 3 s | Before | After |
|---|---|---|
| Counted keys | 2,400 to 3,500 | 400 |
| Permit holders and lock waiters 3 s after the pause | 196 and 212 | 9 and 0 |
| Group transfers' p99 and slowest, s | 1.9, 4.4 | 1.1, 2.4 |

Both recovered. With 36 ms and two such pauses, 1,706 transfers failed before and 939 after, with a slowest of 19 and 16 s, and both recovered again. Two further runs shared their CPUs with builds, and
failed 2,971 (before) and 3,962 (after). A run of the old code with 2,000 wallets on saturated CPUs kept refusing transfers for 70 s, with 8,000 counted keys.

**Twelve machines**, on `9ae5817a` at 150,000 a second: the pool counted 2,000 keys. Payments stopped failing in the second second after a delay of 100 ms on three servers, and none failed in a zone cut of 60 s.
The hosts were not those of the earlier runs.

**Test:** `StripedMerchantAdmissionTest`.

## Large transactions beside small ones, on real processes

[That fix](../decisions/cycle-lifetime.md) had run only in the simulator. Six servers on four CPUs, 2 ms apart, took [4,000 transfers a second](../measurements/large-mix.py) over RESP on 4,000 accounts, with 10 a second that read and write 300.

| Consecutive runs on one cluster | Small: p50, p99 in ms | Failed |
|---|---|---|
| Cold, without large ones | 2,507, 4,950 | 0 |
| With them | 18, 576 | 0 |
| Again | 13, 42 | 0 |
| From 6 s after a pause of 1 s | 13, 46 | 0 |
| With such a pause | 15, 750 | 87 of 60,190 |

It did not collapse. The original size, 10,000 a second on 10,000 accounts, was not run.
