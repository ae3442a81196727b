# Measuring a run on hundreds of machines

## Problem

Such a run is expensive and cannot be repeated to debug the benchmark. The earlier ones showed these faults:

| Fault | Change | Replaces |
|---|---|---|
| The only result was merged through the cluster under test, after the last payment. One stopped run left the figures of a single generator. | Each generator appends a line a second to a file, with histogram buckets 5% wide. `bin/bench-summary` merges the files. | Nothing: a rate search still needs the merge through the store. |
| Generator 0 opened 400 event loops at each step's end, and stalled for a second. | Each generator asks its share of the servers, 3 or 4 of 400. | The pool of 16 sampling threads |
| Generator 0 also ran every constructed cycle, by estimate more than half as many requests as its payments. | Cycles are divided among the generators. | |
| The last 0.2% of the bulk load took 90 s, and a generator exited with `UNAVAILABLE`. | At most about 16 batches in flight per server, over all generators, in random order and longest queue first. Any transient error is repeated for ten minutes. | Repeating a batch after `OVERLOADED` while others finish |
| The audit sent each generator 40 million deltas, mostly 0, and all generators visited the shards in one order. | Only changed accounts are sent. Reads use the load's scheduler, and each generator starts the exchange at its own index. | |
| Idle time and a ramp needed separate runs. | Steps with rate 0 and with a linear ramp | |

The load's tail of 4 million keys is 2,000 batches, and 2,880 were in flight. So nearly all had accumulated at a few
servers, which a limit on the total cannot prevent. With 120 generators, one batch each is still too many, so a
generator pauses after a batch in proportion to its duration.

## Checks

All are single runs on one busy machine. No change's own gain was measured, and none has run at the full size.

- Six servers and three generator processes, with one server killed during the load: 5 million keys took 14 s, and the audit passed.
- The summary's p99 was within 0.8% of the exact histograms' in all five steps with payments, and its p99.9 within 4%.
- 120 generators in one JVM, with 122,000 accounts and a load average of 90: the load, the run and the audit ended, the last
  43 s after the final step. That is the work of all 120 on one machine, but with 0.3% of the accounts.
