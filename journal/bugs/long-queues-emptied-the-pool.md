# Long queues on all wallets emptied the permit pool, and group transfers never recovered

**This fixed one cause, and left real machines [better but not cured](#the-fix-on-twelve-machines). [The other](stripes-inflated-the-pool.md) was found later.**

## Symptom

[Twelve machines](../measurements/twelve-machines.md) ran 150,000 payments a second, with 1,590 group transfers on 2,000 wallets. Some lost 40 to 58% of their CPU time.

| Seconds | Group transfers, each second |
|---|---|
| 122 | Four shards change their leader. |
| 124 to 162 | Up to 2,300 `ABORTED`. From 129 on, about 900 fail with `OVERLOADED`, so the pool works. But the longest latency rises by almost a second each second. |
| From 163 | No refusal, and about 30 `ABORTED`. `LOCK_TIMEOUT` rises to 4,800, which is three for each transfer, and stays there for 200 s. |

At the end the servers had 49,000 waiters, about 24 for each wallet.

## Cause

A request behind four waiters returns its permit, since "the queue already admits one transaction at a time". That is true of one key. But 2,000 such queues admit 2,000
transactions, where the pool would allow 164 to 1,004. Each free wallet went to a waiter without a permit, which then blocked on its next wallet.

So each long queue let more transactions past the pool, and they lengthened other queues. Once nearly all were long, the pool was empty. Refusals, the limit on the depth of waits and the abort
after 2 s all need its backlog, so all were off. The marks expired too: few transactions reached a third lock, and a stalled key with over four waiters was not marked.

## Reproduction

```sh
bin/simulate deadlocks mix --record-with-account --accounts 1000 --change-hop 0=6000 --stall 0=20000 --rates 800,800,...
```

Idle transactions hold every wallet for 20 s. All simulated figures are of one seed. The old code then commits 5 to 135 of 800 a second, with 2,400 `LOCK_TIMEOUT`, until the run ends 30 s later. After stalls of 7 s and,
on 2,000 wallets, 9 s, it recovers in 16 and about 20 s.

**The real way into that state was not reproduced.** Pauses of 2 s on 12 servers, 40% steal time, hops of 100 ms for 7 s or 50 ms for 67 s, and a burst of 10,000 all recovered at once, since the queues stayed short.
The simulator's delays are even, and its loops have no other load.

Wrong guesses: several pools with a minimum each (48 shards have one pool), retries that pass the backlog (they still need a permit), and timeouts that were waits for a permit (`probekv locks` showed them in lock queues).
[An earlier entry](record-lock-skipped-admission.md) had suspected the right rule, and cleared it with bursts on 200 wallets.

## Fix

The rule is that **a transaction may wait without a permit, but not hold a congested key without one.** It replaces the exemption of a long queue's whole transaction, and that of a long queue's key.

1. The shard remembers whom it admitted without a permit. Its round of renewals, every 300 ms, reports those that have their lock, beyond the limit if necessary. The 5 s of renewals start again with the lock.
2. A stalled key goes through the pool, and so gets marked, whatever the length of its queue.
3. While the pool refuses requests, a waiter without a permit gets `OVERLOADED` after 2 s, if its key has had no handover for 1 s. A hot key's queue moves, so [its waiters stay](overloaded-key-aborts-its-holder.md).

With 500 wallets and 400 transfers a second, after the stall of 20 s. These runs refused waiters with a permit too; the final rule keeps them, and recovers as fast on 400 wallets.

| Build | Commits/s in the 6th second | Normal again after |
|---|---|---|
| Before | 9 | Not in 25 s |
| All three | 417, with a p50 of 86 ms | 5 s |
| Without 1 | 4 | Not in 12 s |
| Without 2 | 31 | Not in 12 s, but improving |
| Without 3 | 105 | Not in 7 s |

Those runs ended early for lack of CPU time. After a stall of 7 s on 1,000 wallets, recovery takes 5 s instead of 16. Most transfers that queued during the stall fail with `OVERLOADED`.

At the real size, with 12 servers, 48 shards, 2,000 wallets, 1,590 a second and hops of 5 ms, the final code is normal in the sixth second after the stall of 20 s.
A transfer that locks its record in a step of its own (`--record`) recovered on the old code too, on 400 wallets. Why was not examined.

Not built: keeping the permit in a stalled queue. One stalled hot key would then take the whole pool.

## Cost

Nothing for a key that is neither congested nor stalled. An exempt transaction costs a map entry, and a lookup every 300 ms. A key adds at most two messages to the pool in that time, however often it is handed over. No term grows with the number of servers.

A first exclusive request for a stalled key with a long queue now waits a round trip for the pool, and is refused if that is overloaded. That includes a settlement behind another that has held its merchant for 200 ms.

Overloaded locking checkouts (`--checkouts --accounts 10000 --skew 0.99`, hops of 3 ms, 2,500 a second) committed 6,576, 6,599 and 6,420 in seconds 5 to 12 of three seeds before, and 6,054, 7,011 and 6,259 after.

**Test:** `MixRecoveryTest.groupTransfersRecoverFromLongQueuesOnAllWallets`.

## The fix on twelve machines

One run, on worse hosts: the network floor's median was 21 to 25 ms. It had the first version of the fix, which refused waiters with a permit too.

| Seconds | Group transfers |
|---|---|
| To 71 | Healthy |
| 72 to 214, from a stall on | Almost no `LOCK_TIMEOUT`, where the old code had collapsed after 40 s. But about 1,000 of 1,590 a second failed with `OVERLOADED`, also long after the stall, and some took 9 to 15 s. |
| 214 to 274, a zone is cut off | Likewise |
| 289 | The pool's shard changes its leader, among about 20 that return. |
| 294 to 296 | Almost none is refused. |
| 298 to the end at 335 | `ABORTED` is below 70 a second, and `LOCK_TIMEOUT` rises to 2,400. About half fail with `OVERLOADED`. |

So two faults remain, and the simulator shows neither. These are guesses:

- **A backlog sustains itself.** The limit adapts only under a backlog. Uneven delays block many holders at any limit, so it may sit at its floor of 164, or lower after long queues. A permit then also covers the pool's round trip, and
  164 permits for 150 ms carry 1,100 a second. With even hops of 25 ms, or 12 ms and 50% steal time, the simulator is normal 2 s after a stall of 4 s.
- **The pool was idle again from second 298,** since the aborts that need its backlog stopped. The refusals may then be those of the label limit. A new pool knows no holder, and one that is past its 5 s of renewals is never reported. Neither is one that queued before its key was marked.

The next step is to export each pool's limit, leases, backlog and key count, and a count of refusals by rule. Then give the simulator delays with a long tail, and move the pool's leader during an overload.

## The refused checkouts had another cause, which is open

Up to 30,000 attempts a second got `OVERLOADED` in the same period. The first guess was the settlements that held the top merchants. But from second 150 to 350, about 4% of the checkouts failed, and 4% of the transfers, which touch no merchant.

Server 7 counted 62% of all servers' refusals. From second 168 to 350 it lost 48% of its CPU time, was 10% idle, and led five shards, against a mean of four.

| Its steal time | Samples of 4 s | The cluster's `OVERLOADED`/s |
|---|---|---|
| 30 to 40% | 5 | 4,700 |
| 40 to 50% | 23 | 14,600 |
| Over 50% | 16 | 24,800 |

The correlation is 0.76, and at most 0.50 for another server. So these refusals follow their cause. They come from the start rate or the prepare limit; no metric tells the two apart.

That server kept its leaderships because a limit is 2.5 times the figure of the slowest healthy servers, and two others lost 31 and 32%. Earlier in the run it had even received two from a server that was judged slow.
The next step is for balancing to weigh a server's load by the CPU time that it gets. The settlements' long holds probably come from their stripes on that server, which was not checked.
