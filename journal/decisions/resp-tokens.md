# RESP transactions under tokens

## Problem

A transaction was bound to its connection, and stock clients do not keep that binding. With eight threads on
redis-py's default pool, 386 of 2,400 transfers returned OK half applied. After one lost reply, four clients resent a
pipeline and committed it twice. With a key locked for 7 s, clients timed out and resent `INCRBY 100`, and the
abandoned commands still committed.

The missing rule: a command means the same on any connection, and any number of times. So a token names the
transaction, one command carries all writes, and every step is idempotent. That removed the per-connection write
buffer, the sticky error state, the age inherited by the connection, and `ClientSession.recordActivity`.

## Where a token lives

| Option | Result |
|---|---|
| A signed, stateless token | Rejected: the locks need one coordinator, which answers probes and owner checks. |
| Replicate each outcome, so that a resend after a restart is always answered | Rejected: one more write per payment. `IDEMPOTENCY` already buys that for those who need it. |
| The loop that ran `TXN.BEGIN` owns it, and others forward | Chosen. The outcome stays in 8 MiB of memory per loop; after that a commit gets `OUTCOME_UNKNOWN`. |

The token contains the attempt's age, so `RETRY` needs no lookup and survives the owner. A forged age only changes
the choice of victim, which the Java client can do too. Signing ages would not prevent that. A retry keeps its age for any time and may run
other operations, so a server cannot tell it from a new transaction with an old attempt's genuine age. Refusing reuse or old ages
would take the age from real retries. Signed ages for a single use fail too: a client can collect them by aborting transactions, and its
messages are then the same as those of a client that retries late. `OpenLockBugsTest` shows the effect.

Forwarding uses the lossy peer messages. Since every step is idempotent, the origin just repeats its request. A close
notice can be lost, or the origin killed, so the owner also polls the connection of each open transaction.

A read with an unknown token gets `UNAVAILABLE`, not `OUTCOME_UNKNOWN`. Otherwise every transaction that was open
during a restart would fail without a retry, although it never sent a commit.

## Shared connections

ioredis and Lettuce put all of an application's commands on one connection. With commands run in order, T2's read
waits for T1's lock while T1's commit waits behind it: a deadlock that the detector cannot see, for 10 s.

| Option | Result |
|---|---|
| In order, with overtaking after a delay | Rejected on paper: each payment on a hot key pays the delay, and a connection does one command per round trip. |
| Commands with a token start at once | Chosen. It is not enough, because replies stay in order: T1's second read can be stuck behind T2's wait. |
| Then abort the holder whose reply is stuck | Rejected on paper for reads: the next waiter becomes a stuck holder, so nobody commits. |
| Then abort the waiting reads ahead of it, after 200 ms | Chosen. The holder is aborted only behind commands that finish without their client. |

At first any unfinished command counted as a waiter. On cold, overloaded servers that aborted 16,921 transactions for
52,914 commits. Now it must be in a lock queue, as far as the origin can tell.

[Stalls](resp-stalls.md) has the rule that later replaced this one.

Reply coalescing, which held a reply up to 20 ms for the rest of its pipeline, would have held locks that long. It
was removed: a payment is now two commands, not five.

### Order and overload on a shared connection

Three servers with one loop each ran 15,000 payments a second over 24 shared connections. The machine's load average
was 55 to 90 on 32 cores, so the counts mean more than the latencies, and the runs did not alternate.

| Version | `payments`: `ABORTED`, failed, p50 | `payments-one-shot`: p50 |
|---|---|---|
| `TXN.BEGIN` and `TXN.EXEC` start in one FIFO; any unfinished command counts as a waiter | 36,636 to 52,081; 14,408 to 59,983; 12 to 19 s | 631 to 2,617 ms |
| A queue per key; only lock waiters count; a backlog refuses new lock holders | 330; 0; 338 ms | 19 ms |
| The same on servers that had just started and could not keep up | 26,658; 39,694; 17 s | |

In the FIFO, a command whose key had pending commits stopped all later ones. And once the queue was full, the commits of
lock holders stayed unread in the socket. The three changes were measured only together. The last row shows that shared
connections still degrade badly above capacity.

## Cost

| Per payment, from the same runs | Java client | RESP |
|---|---|---|
| Coordinator and shard messages, `payments` | 1.3 | 5.0 |
| The same, `payments-one-shot` | 1.1 | 2.8 |

In a CPU profile, the adapter's own code and its socket writes were 10% of a server's samples, and the writes 4 of those.

Coordinating at the first key's leader was [measured later](resp-overload.md#routing), and rejected. On three servers, forwarding costs 1.3 messages per command on top of
the Java client's count: 4.0 instead of 5.0, and 2.5 instead of 2.8. It saves no sequential hop, and adds two to a commit
on several shards.

`GroupCommitter` stays. In the simulator, 48 connections on six loops with 2 ms round trips commit 1,834 `INCR`s a second
on one key with it and 230 without; pipelines on eight keys commit 8,117 and 480.

## Declines

An application that reads a balance from a deposed leader and rolls back has declined on a stale value.
`TXN.ROLLBACK` must always reply `+OK`, and an empty `TXN.COMMIT` stores the idempotency record, so that a retry would
look paid. Hence `TXN.DECLINE`. Confirming leadership on every read would cost each payment a quorum round trip.

## Plain commands

A plain command has a deadline of 1.6 s, which leaves 250 ms for a cancellation and stays under Jedis's 2 s. The
first try, 1.8 s, failed the test without a quorum. A group of hot-key writes is cancelled when any member
disconnects, and the others retry.

## Checks

`TokenFaultTest` has one simulated scenario per rule. `ResendSimulationTest` runs transfers through a pool whose
connections close every 25 ms, with lost, duplicated and late messages and restarts, and checks every reply against
the store.
