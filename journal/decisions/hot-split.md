# Splitting a shard with permanent lock queues

## Problem

In three runs on nine machines, every split under overload, clock skew and faults failed with `UNAVAILABLE`.
Overload alone reproduces it. A split waited 400 ms for the moving slots to have no lock and no waiter, and
an overloaded key has several seconds of queue.

## Options

| Option | Verdict |
|---|---|
| A longer drain | It must exceed the 10 s lock timeout, and the 30 s of an idle holder. The detector cannot see deferred calls. |
| Move locks and prepares to the child | A prepare names its participants by shard id, on every shard. |
| **Abort what remains after the drain** | Chosen. A leader change already costs the same transactions. |

A prepared transaction cannot be aborted locally, and may wait for 10 s in another shard's queue.
`RefuseQueuedPrepare` has that shard refuse it. One that is in doubt still blocks the split. The attempt then ends
after 2 s, and the next waits for that transaction, so the slots are not refused over and over.

`probekv split` also asked one server at a time, for 10 s each, and gave up after one round. It now asks one more each
second for a minute.

## Result

Three servers and the benchmark on 6 CPUs, zones 10 ms apart, `payments-locking` offered at 1,500/s for 60 s. All three
shards were split at once. One run each; times include the start of the command's JVM.

| | Splits | Committed | `UNAVAILABLE` aborts | Audit |
|---|---|---|---|---|
| Before | All failed after 34 s | 669/s | 0 | Pass |
| After | 4.0, 4.0 and 4.2 s | 595/s | 12,004 | Pass |

Clock skew was a wrong guess: the split uses only monotonic time. `SplitUnderLoadTest` splits with clocks 15 minutes apart.

`probekv check` then ran for 230 s with splits, partitions, kills and pauses, beside 130 s of the same benchmark. All 25
splits succeeded at their first request, and the history check and the audit passed.
