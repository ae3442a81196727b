# One retry loop in the client

## Problem

The blocking and the asynchronous client each had a retry loop. Both reported a function's exception without
validating its reads, unless an earlier outcome was unknown, so a deposed leader could decline a paid or funded payment.
Neither had a deadline.

## Declines

The missing rule: nothing computed from a read leaves the client before a commit confirms that read. `Attempt` now
enforces it for exceptions, local floors and malformed counters. It replaces the two special cases, after an unknown
outcome and after an undecided read. It costs one round trip per decline, and none if nothing was read.

- A floor that fails inside `add` cannot be validated synchronously, so the next read or the commit reports it.
- An explicit transaction's own decision is invisible to the client, hence `validateReads()`. Validating in `rollback()`
  was rejected: `close()` would block or drop the result.
- With validation disabled, the four deposed-leader cases of `ClientFaultTest` that the client decides all fail.

Reading the new code showed another wrong result. An asynchronous function that returned before a read's callback had
written lost that write, and committed the rest. A late operation now fails the commit, if that still waits for the read.

## The loop

`Call` keeps its state on the event loop, and runs the function on an executor: the loop, or a queue that the blocking
caller drains. `RetryPolicy` has no clock, so RESP uses it too.

| Option for the default deadline | Result |
|---|---|
| `retryTimeout`, 30 s | Rejected. It would end long scans and batch functions that work today. |
| None unless `withTimeout` is set | Chosen. A default call also needs no timer. |

One bucket per label replaced two per loop. Wrong guess: the limit of 16 retries after `OVERLOADED` looked redundant,
but without it the constant refill kept a few calls retrying for 30 s, and the budget's test timed out.

Outage credits let calls that are refused just after a failover wait instead of failing. Their gain is not shown yet:
`bin/simulate timeline --servers 24 --rate 19000:12 --fault 3=CUT_ZONE` had no `OVERLOADED` and no failed payment, with
or without them. Remove them if larger runs agree.

## Cost

One two-key locking read and a three-write commit, 400 pending, against three local servers; the third round of
100,000, alternating, on a shared machine with a load average of 33. All of the process's threads count.

| Client | Bytes allocated | CPU µs |
|---|---|---|
| `eea03ff` | 2,736, 2,728, 2,728 | 18.9, 14.7, 14.3 |
| One loop | 2,607, 2,607, 2,609 | 14.1, 13.3, 13.7 |
