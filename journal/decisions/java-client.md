# Java client

## Problem

One process must drive 200,000 transactions a second, leave a dead or paused server in about a second,
and never report "not committed" for a transaction that may have committed.

All figures are from a 32-core AMD EPYC machine shared with other builds (load average 60 to 80, with this
work on 16 cores), JDK 17. They show function, not peak performance.

## Threads and batching

A transaction stays on one event loop, which owns its connections, routing table and retry budget. Requests
of one loop pass share a write. There is one 50 ms timer per loop and none per request. Sharing connections
between loops would need fewer sockets, but a hand-over per message; it was not built.

Against an in-process server that answers at once, with two loops, one submitting thread and 4,096 pending
checkouts (one two-key read, one four-write commit), five consecutive 2 s intervals after warm-up gave
215,000 to 239,000 transactions/s, at 3.1 to 4.4 µs of those three threads' CPU each. That met the target,
so nothing was tuned. Untried: one connection per server loop, chosen by shard, which would save the
server a cross-loop hand-over for the first key.

## Failure detection

A request timeout cannot distinguish a 10 s lock wait from a paused server, so a silent connection pings.
Silence is counted in timer ticks, so a pause of the client is not attributed to the server.

Closing the connection after 1 s would turn every 1 s server pause into `OUTCOME_UNKNOWN` for
`runTransaction`. So there are two limits: after 1 s only requests that are safe to retry fail, and other
commits wait 10 s. The kernel accepts connections for a paused process, so nothing is written before the
first ping is answered.

`probekv bench --rate 1500 --customers 50000 --loops 2 --seconds 24 --fault
2:isolate:1,6:heal:all,10:pause:2,14:resume:2,18:kill:3`, twice (the second with the discarded change
below): no failed payment, audits passed.

| Fault | Slowest payment |
|---|---|
| Kill | 0.9 s, 1.7 s |
| Pause | 2.0 s, 2.1 s |
| Isolated from its peers for 4 s, reachable by clients | 4.5 s, 4.8 s |

An isolated server answers pings. Tried: when a connection answers only pings for 500 ms, fetch the map from
another server and abandon requests whose shard has a new leader. It gained nothing (the second figures
above), and with a stale map it could abort a legitimate lock wait, so it was discarded.

A wrong guess was that retries returned to the isolated server. A trace of an 8 s isolation at 1,000
transactions/s showed that only first attempts failed: 506 after 2 to 3.5 s, and 166 only when the partition
healed. The latter is consistent with commits that wait for the coordinator's 10 s commit timeout. Only the
coordinator can shorten that safely, by reporting an unknown outcome early to idempotent callers.

## Retries

One budget for all codes would fail payments during a failover, when nothing commits to refill it. So only
`OVERLOADED` needs a token. The first version then capped the `UNAVAILABLE` delay at 250 ms, and a 30 s
full-disk test turned 3,000 payments/s into up to 186,000 attempts/s. After 2.5 s the cap is now half of the
elapsed time; by calculation that is about 25 attempts in 30 s instead of 160. It was not measured again.

After an unknown outcome, a later attempt's definite code does not describe the whole call, so the call
reports `OUTCOME_UNKNOWN`. A decline by the function is trusted only after its reads are validated by a
commit without writes, because a deposed leader can hide the earlier attempt's record.

## Write buffer

A commit carries one write per key. Two adds merge with floor `max(floor1 + delta2, floor2)`. An add that is
overwritten never reaches the server, so its floor is checked by an exclusive read before the commit.
`WriteBufferTest` compares 20,000 random sequences with sequential execution.

## Bugs found

| Bug | Found by |
|---|---|
| The first ping shared the handshake's frame and was never answered. | The scripted server's first run |
| A commit that was never written waited 10 s for a paused server. | A passing test that took 10.2 s; its connection timeout now exceeds the test timeout |
| Failing a pending ping marked a closed connection responsive. | Reading the code |
| Retries always returned to a draining or isolated coordinator. | Reading the code |
| The fix for that also changed the presumed leader after mere silence, so the client did not return to it. | `serverPausedBeforeTheConnectionNeverReceivesTheCommit` |

## Errors in background tasks

Without `jdk.net`, a class initializer threw inside a scheduled task, whose future nobody read, and `connect` hung. Every task of a call or an
attempt now reports to its owner, and all others log. A registry of open calls would have needed fewer edits, but would fail unrelated
calls and retain abandoned transactions.

Two more faults showed only then. Netty merely logs an exception from `handlerAdded`, so a failure to set up TLS looked like a silent server. And on the
module path nothing resolved JSpecify, whose annotation the codec reads, so the client and the protocol have module descriptors.

## Slow consumers of a scan

Smaller pages would not help a pipe that pauses for longer than the idle timeout. The client sends a keep-alive after 400 ms of silence, but only
while it knows that the application is still in the scan. An abandoned transaction therefore still releases its snapshots.
