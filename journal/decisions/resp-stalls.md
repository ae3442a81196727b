# Lock waits and queues on a RESP connection

## Problem

Commands are read and answered in order, so a lock wait stalls the whole connection, and no detector sees that. The server
stopped reading at 1 MiB of queued commands, about 2,000 credits, with the lock holder's commit still in the socket. The one
existing rule covered only a holder's delayed reply, and behind `TXN.EXEC` it aborted the holder.

The missing rule: a lock wait may delay only commands that would wait for the same lock. `StallMonitor` replaces
`LockHolderMonitor`.

## Options

Only the chosen ones were built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| A larger queue alone | Any size can be filled. |
| A short lock timeout for every `TXN.EXEC` | A 500 ms settlement would fail every credit to its merchant, although they delay nobody. |
| Keep reading, and refuse what does not fit | One locked key would fail the rest of a bulk load at parsing speed. |
| Abort the holder | A settlement beside a stream of credits never commits. Kept only behind plain writes, which stock clients do not retry. |
| Read up to 8 MiB behind a wait | Chosen. The usual cases then fail nothing. |
| Abort the waiters once they delay another command or fill that queue | Chosen. The code is `ABORTED`, since `LOCK_TIMEOUT` promises that the limit has passed. |
| Shards report a wait sooner than 250 ms | More packets in trouble. Instead the connection remembers the aborted commands' keys for 1 s. |

Shards do not say which key is locked, and all payments share a fee key. So a queued command "needs the same lock" if it has
every key that all running commands share, and a commit clears its own keys of suspicion. A command that is ordered after an
aborted one is aborted too, or a debit would store a decline for want of the credit before it.

## Results

Three local servers with two loops and 1 GiB, on shared CPUs. One run before and two after, so only large differences count.

| On one connection | Before | After | Due to |
|---|---|---|---|
| Lock, 3,000 credits, commit | `TXN_TIMEOUT` after 30 s | Applied after 51 and 101 ms; no credit fails | The longer queue |
| The same with 40,000 | Not run | 557 and 649 ms; 32,187 credits `ABORTED` | Aborts |
| A 500 ms settlement beside 4,000 credits a second | The commit takes 19.9 s | 111 and 127 ms; no credit fails | The longer queue |
| It reads a second key | `ABORTED` | 288 and 323 ms; 1,184 and 1,392 credits `ABORTED` | Aborts |
| A merchant with 1% of the traffic is locked for 5 s: p50 and p99 of the others | 2,602 and 4,961 ms | 18 and 278; 21 and 164 ms | Aborts, and remembered keys |

## Plain writes

Behind a plain write, each retry of a settlement was aborted again, and each write to a locked key stalled its connection for 1.3 s.
Treating it like a `TXN.` command would fail pipelines that used to succeed, so `PlainWriteMonitor` gives it up later: a holder loses once, and
only commands that arrive during the wait count as delayed. Plain commands run one after another, so a suspect key is kept out of batches, and is
tried only once in 200 ms while others wait.

One ioredis connection, three servers on a busy machine, one run:

| Credits are | Others beside a merchant that is locked for 5 s: p50, p99 | Six settlements that read a second key |
|---|---|---|
| `TXN.EXEC`, 2,000 a second | 43, 219 ms | All commit |
| `ADD`, 2,000 a second | 5, 232 ms | The first is aborted |
| `MULTI`, 100 a second | 4, 282 ms | One is aborted |

In each settlement run the balance equalled the confirmed credits.

### An unread commit of another connection's holder

The suspected gap was a commit behind 8 MiB of plain writes. In the simulator it was real, and began at 1 MiB: the queue was extended only on a
connection with an open transaction, and a full queue aborted only that connection's holders. The missing rule was the one for `TXN.` commands: any lock
wait extends the queue, and a wait that fills it ends.

| The commit is applied within 1.9 s, behind | Before | Full queues are refused | And every lock wait extends the queue |
|---|---|---|---|
| 30,000 or 50,000 adds to one locked key | No | Yes | Yes |
| 30,000 adds to 1,000 locked keys | No | No | Yes |

The first stall fails only writes with a common key, so that one locked key does not fail a bulk load. A second one within 1 s fails all queued
writes, or each of 1,000 keys would cost a stall. The price is that a bulk load which meets two locked keys in a row gets up to 8 MiB of `ABORTED`.
The time still grew with the input ahead of the commit, by one stall for each 8 MiB. The budget below has replaced the rule for a second stall.

## A budget for all stalls

Every rule above bounds one wait, but the input can cause any number. The missing rule: **the lock waits that keep input unread share one budget.**
After 600 ms of them, `StallBudget` refuses writes at parsing speed while the backlog lasts. If most commands between two waits succeed, it is renewed.

| Simulated time to a commit behind 200,000 blocked writes | Before | With the reply fix below | And the budget |
|---|---|---|---|
| `ADD`, 1 key | 1,545 ms | 1,545 ms | 780 ms |
| `ADD`, 1,000 keys in turn | Never | 4,264 ms | 788 ms |
| `TXN.EXEC`, 1 key | 1,987 ms | 1,987 ms | 727 ms |
| `TXN.EXEC`, 1,000 keys | 4,567 ms | 4,567 ms | 1,031 ms |
| Both alternately, 1 key | 60 s | 60 s | 713 ms |
| Both alternately, 1,000 keys | Over 60 s | Over 60 s | 1,023 ms |

On real sockets, with six servers and the client on three CPUs, eight such runs took 1.1 to 1.6 s, and one with 1,000,000 writes took 3.4 s.

No rule can bound this for any input. The commit is found only by parsing all that precedes it. Its reply, and any later read, also need each earlier write
to have run, been refused, or been stored. Memory is bounded, so writes that can succeed either delay the commit or fail without cause. They delay it: with every
second plain write blocked, 200,000 took 50 s, because the commands of a failed batch run one at a time. Aborting the holder instead is not possible in general,
since nothing links it to this connection before its commit is read.

| Variant | Result |
|---|---|
| Charge a stall whenever the queue has no room | Wrong: the limit shrinks between a write's attempts. A bulk load of 60,000 with 30 blocked writes lost 8,026. Only unread input counts now. |
| Renew after 32 KiB to 1 MiB of successes | No size suits both: at 32 to 256 KiB, `TXN.EXEC` with every second one blocked never spent the budget (2,094 ms, now 726). |

With the chosen rule, bulk loads in which 1 write in 10, 100 or 2,000 is blocked lose no other write.

### A reply that went to the wrong command

"Never" above was a separate bug. A failed batch passed its replies to its commands in order, but a refused command got its own. The next reply then went to
that command, and the write that had produced it stayed unanswered, with everything behind it. Each command that runs alone now has its own callback.

## Credits that were aborted without need

In the [nine-machine check of `bffeb33`](../measurements/promise-check.md#nine-machines-again-bffeb33), 5,205 of 66,026 credits behind their own connection's lock got `ABORTED`.
The simulator ran that client, 3,000 credits and a commit, beside a stream of reads on the same shard. Each of 200 seeds drew two faults: a pause, a kill,
an isolated server, slow disks, or 5% message loss.

| Build | Runs with an abort | Of them, with all 3,000 aborted |
|---|---|---|
| `6757dbb`, the previous check | 3 | 1 |
| Before the fix | 30 | 3 |
| The same without the stall budget of `fdba44e` | 28 | 1 |
| The same without the inferred lock waits of `05ead40` | 3 | 1 |
| With both fixes | 3 | 1 |

1. `05ead40` takes a small lock request for queued once its shard has answered a later call. That was meant for locking reads, but a withdrawn credit reserves its add
   with the same message. So a lost reservation counted as a lock wait, and a real wait counted before the shard's report. A commit now needs the report.
2. The budget charged a wait's whole duration at its first check, which is also the check that extends the queue. After a server pause of 600 ms before that check,
   it was spent although the rest of the input fitted, and every credit was refused. Now only a second check with unread input can spend it.

The three remaining runs are those of `6757dbb`. In one, the shard lost its quorum, and the credits delayed the commit's `OUTCOME_UNKNOWN`; their abort delivered it after 1.6 s.
The other two had message loss and slow disks, and aborted 15 and 17 credits.

The real run kept no messages, so which of these paths it took is not proved. Only a pause and a lost quorum aborted thousands at once here.
My first guess, a slow commit after a reported wait, aborted nothing with disks of up to 600 ms. Nor did pauses cause a mass abort until another client used the shard.

## Rollback

A `TXN.ROLLBACK` waited for the commit ahead of it. Starting it at once would break pipelines such as a read and then a
rollback, so it cancels a commit that is 50 ms old. Behind a waiting read it counts as a delayed command.

## Memory

1,000 connections that each pipelined 10,000 `SET`s exhausted a 1 GiB heap within 25 s. The code had three causes, which were
removed together:

- A read of 64 KiB was parsed whole, into ten times its size. Parsing now stops between commands, and a read is 16 KiB.
- The limit of 1 MiB was per connection, so the budget closed connections, which reconnected. They now share a quarter of the budget.
- A closed connection's queues stayed reachable from timers and running jobs. They are now cleared inside the close, not in the later
  `channelInactive`. Cancellations still wait for that, because the coordinator is not reentrant.

With that alone, 2,000 connections of `TXN.EXEC` survived, but 112,000 running commands filled the budget: 395 succeeded in 31 s, and
11,886 connections were closed. A limit of 2,048 running commands per loop, plus 2 per connection, gave 796,000 in 26 s and closed none.

| Connections to one server | Live heap afterwards, with the cache | Closed by the server |
|---|---|---|
| 1,000 and 2,000 of `SET` | 426 and 466 MiB | 0 |
| 2,000 of `GET`, `PING`, `TXN.EXEC`, `TXN.BEGIN` | 103, 65, 357, 222 MiB | 0 |
| 2,000 of `SET` that reconnect every 300 ms | 159 MiB | |

Three alternating runs of `redis-benchmark` show no cost beyond their noise. With `-c 16 -P 64`, in thousands a second, `SET` went from
225, 184 and 297 to 176, 266 and 280, and `GET` from 293, 355 and 493 to 284, 561 and 482.
