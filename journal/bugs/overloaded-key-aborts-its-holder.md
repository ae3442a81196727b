# An overloaded key aborted its own holder, and all its waiters every two seconds

**Symptom.** Offered 18,000 or 24,000 a second on ten vCPUs, `payments-locking` committed 3,500 to 11,000. The top merchant was handed over 20 to 260 times a second, against 1,000 within the SLO. Up to 7,700 attempts a second got `ABORTED`.

**Wrong guess.** `LabelLimits` refused at most 300 a second in the first 20 s of the collapse. With the permits switched off, goodput was lower still, at 3,700 to 5,400. The simulator with infinite CPUs never collapses, so the feedback is through CPU time:
useless work lengthens the turns, turns lengthen each hold, and the fee accounts then serve fewer transactions.

| Cause | Fix |
|---|---|
| Beyond the fourth position a waiter returns its permit, and then counted as a blocked lock holder, although it has only its customer. So the depth limit could abort the merchant's holder whenever that waited for a fee account. | The lock's owner records which call is its first for a congested key, with or without a permit. |
| The rule that aborts a holder after 2 s also took those waiters. Each retry passed the permits' backlog and joined the same queue. | They are exempt. While the pool refuses requests, one that would wait over 2 s is refused on arrival. |
| Thousands of marked merchants gave 550 to 1,800 permits, whose holders all queued for 16 fee accounts. Those waits outlasted the 50 ms of a direct wait, and were repeated through the coordinator. | The limit also falls while over a quarter of the transactions pass through a queue of more than four lock holders. Only handovers count, so a stalled key does not lower it. |

The first two were not measured separately. The last adds an integer to an existing message, and no message.

## Results

In the simulator (`deadlocks mix --checkouts --accounts 10000 --skew 0.99`), in the twelfth second of an overload:

| Hop, offered/s | Commits/s before, after | `ABORTED`/s | p99, s |
|---|---|---|---|
| 0.8 ms, 7,000 (without the refusal on arrival) | 5,444, 5,834 | 3,801, 65 | 7.1, 7.2 |
| 3 ms, 2,500 | 1,004, 957 | 551, 1 | 8.2, 2.5 |

Three real servers on three busy vCPUs, without the optimizing compiler, commit 3,000 to 3,900 a second at their peak. Each row is one run at 8,000 a second, and the host's speed varied between them.

| | Commits/s, after the first 5 s |
|---|---|
| The first two fixes, without the refusal and without the third | 1,600 to 1,700 |
| With the third, adapting by a constant step | 2,200 to 2,900; 1,400 when it followed the row above |
| Adapting in proportion | 2,300 to 2,600 |
| And the refusal on arrival (kept) | 4,400 to 5,000 |

The first 5 s still commit about half of the peak, while the pool's queue absorbs what may be a burst. **Tests:** `MixRecoveryTest`, `ContentionAdmissionTest`, `KeyPermitLimitTest`.

## A hop less for the hottest key

A handover of the top merchant took six hops, because its grant went through the coordinator. A direct request now takes a free permit, and waits at the shard. With hops of 0.4 ms in the simulator, p99 at 3,200 a second was 162, 342 and 591 ms
and rising before, and is 94, 63 and 113 ms; at 3,600 it rises more slowly than it did at 3,200. That is about 13% more capacity. The client must opt in, since earlier ones do not pass `hasCongestedLock` on, and short lock timeouts are exempt.

## Open

The limit follows the number of marked keys, so it is too low just after a start with skewed keys: the second row above commits 600 to 1,100 a second where the fee accounts allow about 1,700.

With `--task-micros`, which charges each input of a loop, the simulator collapses too. With hops of 0.4 ms and 50 µs, it commits all of 1,300 a second. Offered 2,600, it commits 1,271, 715, 180, 136 and 144 in the
first five seconds, and 600 to 680 from then on. `OpenOverloadBugsTest` expects that failure.
