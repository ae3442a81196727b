# The Java client's unsent bytes

## Problem

The client encoded every request at once and gave it to Netty, whose queue has no limit. With a paused server, all of 100 commits of
1 MiB were buffered, and none could be retried elsewhere, since each might still arrive. Only time bounded the queue: 10 s of silence close
the connection. A server that read slowly, but replied now and then, reset that timer. Each retry of an idempotent call added a copy, and a
request stayed queued after its call had ended.

## Options

| Option | Assessment |
|---|---|
| Refuse new transactions above a limit | Rejected on paper: one large batch of writes would fail against a healthy server. |
| Close the connection above a limit | Rejected on paper: every pending commit would get `OUTCOME_UNKNOWN`. |
| Requests wait unencoded while the transport is not writable | Chosen. |

The connection already held requests back until its first ping was answered, with definite failures. That special case became the rule:
**a request that is not written belongs to its call, and ends with it.** The limit is 4 MiB for each connection, plus one request. What waits is
the callers' own data, which `maxPendingTransactions` bounds by count.

| Case | Handling |
|---|---|
| An attempt's first request was not written | It sends no rollback. So queued rollbacks are bounded by the written requests. |
| A lock holder's commit was not written | A rollback takes its place. |
| A rollback waits beyond the failover timeout | Its callback fails, but it stays queued. Otherwise a server that resumes would keep the locks until the idle timeout. |
| Pings | They pass the queue. There is one at a time. |

Four of the five tests in `UnsentBytesTest` fail on the earlier client. The fifth checks that waiting commits arrive in order.
