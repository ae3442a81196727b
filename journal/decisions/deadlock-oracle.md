# Checking the detector against the true wait-for graph

All figures are simulated, except in the last section.

## Problem

The detector's argument against phantoms is short, but published algorithms of this family had
arguments too. The 2 s bound has no argument at all. Both need a check that shares no code with the
detector and that can fail.

## Method

The oracle runs production nodes, with Raft and the commit protocol, instead of a model around the
detector. That is slower, but the worst bug was outside the detector. It reads holders and queues
from the lock tables, and learns from the commit protocol's messages which transactions are active.

A seed draws 3 or 6 servers, 2 to 6 shards, 4 to 48 clients on 3 to 51 keys, and links of 1, 5 or
50 ms with up to 1% loss, 1% duplication and 30% reordering. Transactions use all three modes,
upgrades, several keys in one request, blind writes, floors, rollbacks and short lock timeouts. In 70%
of seeds, leaders are transferred, killed, paused or isolated. Each feature is off in some seeds,
because frequent rollbacks would end the cycles that the detector misses.

| Run | Victims | Phantoms | Late victims | Failed seeds |
|---|---|---|---|---|
| First run, seeds 0 to 899 | 121,995 | 0 | 4,229 | 17 |
| After the fixes below, seeds 0 to 7,499 | 1,204,916 | 0 | 42,526 | 0 |
| The same code with `--bypass-validation`, seeds 0 to 299 | 48,289 | 900 | 1,883 | 159 |
| A later commit, new seeds 10,000 to 12,499 | 404,450 | 0 | 14,462 | 0 |

The second row had 751,053 rollbacks, 249,467 lock timeouts, 27,792 term changes and 212,594 failed
validations. The fixes were developed on seeds below 3,000. The bypass is a network filter; it leaves
the shard's check in place for prepares and for requests with several keys.

Late victims are 3.5% here, with up to 40% of transactions scheduled to roll back and heavily
overlapping cycles. The transfer workloads of deadlock-comparison.md had none to one decimal place
per 1,000 commits, so pins would save nothing there.

For 20 victims, one edge was in the table of a leader that a newer term had already deposed. The
waiter was really waiting there, and those locks were already lost. Excluding this would add a quorum
round to each validation, so it is a documented limit.

## Bug 1: a lost cancellation left the cycle in place

Ten of the first 900 seeds never finished. The victim of the one that was traced waited in a prepare,
and its `Cancel` was lost. The shard kept reporting the prepare as queued, and each report postponed
the resend. Such a report now triggers the resend, and all ten seeds finish.

The oracle itself was too lenient: it ended a cycle when the victim started to abort, so only the
check that every transaction finishes caught this. A cycle now lasts until the lock tables break it.

## Bug 2: queue-order cycles lasted up to 5.7 s

They appeared when many clients requested several of few keys at once. The first guess was that the
only cause was queues that still advance, which sent no edges. These variants ran on 117 such seeds:

| Variant | Seeds with a cycle of 2 s | Unfinished | Longest, ms | Detector messages |
|---|---|---|---|---|
| None | 13 | 0 | 5,720 | 8.0M |
| A: advancing queues send queue-order edges too | 9 | 0 | 3,160 | 8.8M |
| B: waiters with parallel waits are sorted by age; blockers are not passed | 1 | 1 | 3,140 | 11.1M |
| A and B | 0 | 1 | 1,840 | 11.1M |
| A only for waits over 400 ms, and B | 2 | 1 | 2,880 | 13.1M |
| A and B, and blockers pass the others | 2 | 1 | 2,400 | 16.4M |
| A and B, by moving the younger waiter back | 3 | 1 | 2,980 | 10.6M |
| A for 64 waiters, and B passing all but reordered waiters | 4 | 1 | 7,740 | 13.8M |
| A and B, and the first waiter is not passed (kept) | 3 | 0 | 3,680 | 8.5M |

In the unfinished seed, retried victims kept joining the shared holders that blocked the oldest
transaction, at about 100 aborts a commit. A also raised the messages per handover on a hot key from
about 15 to 20.3, which failed that test. So a queue that loses 16 of its first 32 candidates in one
period sends no edges.

Too many variants were tried before a trace was read. It showed both edges of a two-member cycle
arriving at one coordinator every 200 ms, with no join. The joiner ignored a segment for 150 ms after
any other with the same ends, and longer paths always came first. The trace also had 22,000 `Reorder`
messages in 2 s, outside any budget. Now a shorter path is always joined, and a reorder is sent once
in 100 ms. On 54 seeds with 50 ms links, 32 or 48 clients and mostly parallel requests:

| | Failed seeds | Longest, ms | Victims | Detector messages |
|---|---|---|---|---|
| Before these two changes | 5 | 3,280 | 13,339 | 21.8M |
| After | 0 | 1,540 | 9,632 | 9.6M |

Admission began to refuse first locks behind an old backlog after this measurement and before the run
of 7,500 seeds. That shortens queues too, but the fix does not depend on it: with that refusal disabled,
seeds 0 to 1,299 pass, with a longest cycle of 1,680 ms. With its threshold at 2 s instead of 1 s, seeds
0 to 2,999 pass, with 1,900 ms. The margin is small.
deadlock-comparison.md has each change's gain on that code.

## Exhaustive exploration

The explorer runs `LockTable`, `ShardDetector` and `CoordinatorDetector` inside small model hosts.
Production objects cannot be copied, and replaying a whole execution for each state is too slow. So
each component's state is encoded by reflection and numbered, each of its steps runs once, and a
global state is an array of those numbers. States are compared whole, not by hash.

It found no violation; docs/deadlock-detection.md lists what was exhausted. With one forged check
after a rollback it reports a phantom. Some states need the timers even without a fault (184 of
314,130 for three transactions), so the periodic refresh is not only for lost messages.
Three transactions on two keys with shared locks and upgrades were not exhausted: 39 of 500 scenarios
reached a limit of 1,000,000 states, with no fault and no violation.

## Real processes

Three servers with one loop each and the load generator shared 16 CPUs with other jobs, at a load
average of 35 to 75. Transactions include the 20% that roll back, and exclude retries.

| `probekv bench --workload` | Transactions or cycles | Result |
|---|---|---|
| `ordered-locking --wallets 12000`, four runs at up to 5,200 a second | 10,109,911 | No `DEADLOCK`; 228,460 lock timeouts |
| `ordered-locking` on its default 64 wallets, at up to 500 a second | 63,980 | No `DEADLOCK`; 693,699 lock timeouts; overloaded, p99 14 s |
| `cycles --rate 500 --cycle-rate 100 --near-cycle-rate 100 --seconds 120` | 11,839 cycles and 11,888 near-cycles | One victim a cycle, none outside; p99 16 ms, at most 53 ms |

Every audit passed. The first 7,565,714 transactions ran before the fixes above.

Two earlier attempts, with 1,000 and 3,000 wallets at 5,000 a second, collapsed into lock timeouts
(20,000 to 90,000 a second) and were stopped without an audit. So the long runs have far less
contention than the workload's default of 64 wallets.

## Starvation under dense shared locking

Since fixed: see [starvation](starvation.md).

On `2863f53`, `bin/simulate deadlocks oracle --seed 104` and `--seed 1366` end with unfinished transactions,
although no single cycle lasts 2 s. The other 3,198 seeds of that run pass. In seed 104 a writer holds two keys
and waits for a third, which two other transactions hold while they wait for it. The suspected cause, not
verified, is that each retried victim regains its shared lock ahead of the writer through a soft-edge reorder.

## Seed 7055: probes saturated the loop

On `c272b4d`, `--large --wide --seed 7055` had a cycle of 3,480 ms. One server led every shard, with turns of 180 ms, and two thirds of
its time went to probes. A probe that met more holders than its width followed a sample of them, so in a dense graph it went on for
64 edges. The knot search took only shortcuts of the last 300 ms, about 60% of those that it held.

| Change to that seed, from 3.3 s on | Longest cycle, ms |
|---|---|
| Probes cost no CPU | 1,280 |
| The search takes shortcuts of the last 540 ms | 2,480 |

The probe budget falls on a congested loop, but the oracle's CPUs report no congestion. Letting them report it would have weakened the
check. Instead a probe now ends where it would exceed its width, which replaces the special case for transactions with many waits. A
shortcut stays current for 1.5 times its own longest interval. These runs force that seed's kind of workload (500 clients, three loops):

| Variant | Failed of 24 seeds at 50 µs a task | Longest, ms | Failed of 16 at 120 µs |
|---|---|---|---|
| None | 13 | 3,240 | |
| Age inheritance only; the rows below add to it | 10 | 3,000 | |
| Probes end | 0 | 1,620 | 12 |
| Probes end, and a shortcut's own interval | 0 | 1,800 | 8 |

So a loop 2.4 times slower than the oracle's slowest still misses the bound. `SaturationTest`'s dense graph takes 550 probes instead of
17,500. Ending probes cost 500 upgraders 18% of their commits, and changed the other workloads of `GrantPolicyMeasurements` by at most 7%.

## Restored checks

**Edges between waiters.** With them, 3 of 100 seeds failed, with cycles of up to 4 s: a waiter was queued behind an older one that
waited for it on another key. [Age inheritance](grant-order.md#age-inheritance) removed most. Two of 3,529 seeds still failed, on 50 ms
links, and 12 of 742 with `--wide`. No transaction is deadlocked there, because each also waits for a holder that can finish. The edges are quadratic, so `--large` omits them;
16 large seeds passed with them, at up to 1,900 ms.

**Retries after the load.** `--large` passed 100 seeds with them, and later failed 5 of 85 others, in storms of upgrades. Two of those also fail without age
inheritance, and pass on code close to `c272b4d`. With probes that do not end, one of three passes and the others fail later. The rest of that
difference was not traced; the restored bypass limits and the withdrawal of commits are among the changes in between. `--large --wide` failed 1 of 45: 200 clients with up to 200 keys each, on
50 ms links, made 27 commits and 5,892 victims in 197 s, and the check wants 48 finished clients in 100 s. With probes that do not end, the
same seed passed, in 295 s.

One forced seed had a hard cycle of 2,460 ms that was no deadlock. A call was queued at the leader, resent to another server and granted
there. The first copy stayed in its queue, although the coordinator no longer waited for it. It remained until its transaction ended.
The owner check now tells the shard which of its queued calls are answered, and the shard releases that transaction. The test injects such a copy.

## Unfinished seeds: the withdrawal of commits

The suspects were the grant rules and the probes that end. Each row changes one thing, on the 12 hardest `--wide` seeds and `--large` 22037
and 22043. Ages pass on after 600 ms ([grant order](grant-order.md#ages-that-fall-around-cycles)). An unfinished seed stops early, so its time is too low.

| Variant | Unfinished of 14 | Sum of the simulated seconds |
|---|---|---|
| None | 3 | 1,285 |
| No convoy of readers | 7 | 1,293 |
| No blockers first | 4 | 1,307 |
| A soft cycle always gets `ABORTED` | 5 | 1,457 |
| Probes follow a sample of the holders again | 6 | 1,280 |
| A decline keeps its read locks; the rows below add to it | 5 | 1,424 |
| No commit is withdrawn | 0 | 910 |
| An add to a key that the transaction has read does not count as one | 2 | 1,154 |
| One withdrawal at most, with the previous row | 0 | 1,026 |
| No second withdrawal if a read lock is stalled | 1 | 1,092 |
| No withdrawal if a read lock is stalled | 0 | 899 |

So none of the four guesses helped. Following the oldest transaction through the lock tables showed two causes at once.

**A lost decline.** In `--wide` 21042 the oldest transaction got `UNAVAILABLE` eight times in a row, over 41 s. One shard declined its add and released
its locks. Another had withdrawn the attempt just before, so the coordinator ignored the decline, and the next attempt found its locks gone. A decline now
keeps the read locks until the decision, as a withdrawal does. That alone does not speed up the seeds.

**Attempts that prolong a chain.** A commit made up to five attempts, each hidden from the detector, and lost its new locks after each. All that time it
held its read locks, for which everyone else waited. A withdrawal exists to keep chains from passing through a transaction, which it cannot do then. The
last row is kept, but only for a lock whose waiter may block others. Payments that queue for one payer hold nothing else, so they are still withdrawn.

## Three unfinished seeds on `d8875cb`

On new seeds, 0 of 1,000 default ones fail, 0 of 1,000 with `--wide`, and 3 of 200 with `--large`, all unfinished.

Seed 32122 has 500 clients on 3 keys, and 313,344 refusals for 308 commits. One shard refuses a first request while another has queued its other part.
These retries are old, so they take the next handover, and hold the lock until their release arrives, up to 100 ms later on that seed's links. Slow
handovers presumably keep the refusals going. The wrong guess was that releases overtook their requests. With shards that ignore such a request, the seed
passed, but still had 353,316 failures in 277 s, so that was not kept.

## Starvation or low throughput

A temporary patch recorded each transaction's time and errors while it was the oldest, and let the clients run on after the check had failed.
None of these seeds has a phantom, or a cycle through holders above 1,280 ms.

| Seed on `d8875cb` | Last client finishes | Longest time as the oldest | Verdict |
|---|---|---|---|
| `--large` 32078 | 402 s | 18 s | Low throughput |
| `--large` 32127 | 384 s | 15 s | Low throughput |
| `--large` 32122 | 372 s | 127 s, with 1,644 `OVERLOADED` | Starvation |

Seeds do not replay across commits. So these runs force each seed's workload, cluster size and network, without faults, splits or CPU cost,
under the same drain check. `eea03ff` used its own check of queue-order cycles. Cycles were not sampled above 48 clients.

| Failed runs with the workload of | `eea03ff` | `c272b4d` | `9582fb2` | With the fix |
|---|---|---|---|---|
| 32122 | 0 of 3 | 3 of 3 | 3 of 3 | 0 of 8 |
| 32078 | No result in 7 minutes of real time | 3 of 3 | 2 of 3 | 2 of 3 |
| 32127 | No result in 4 minutes of real time | 3 of 3 | 3 of 3 | 3 of 3 |
| `--wide` 23115 | 0 of 12, up to 1,720 ms | 12 of 12, up to 7,580 ms | 0 of 12, up to 1,580 ms | Not run |

**The fix.** A first lock was refused by the expected wait of the whole queue, although an older request becomes its head. In one forced run the oldest
transaction got 3,281 refusals in 238 s, and had not finished. Now a request that is older than every waiter is admitted. The eight runs end after 62 to 68 s,
and no transaction is the oldest for more than 1.4 s. Seed 32122 with only this change passes in 70 s. There the oldest client still took 10.8 s, with 87 refusals and 7 real deadlocks
with a restriping, whose age is 1. Those refusals presumably came from the restriping's queued requests.
One key with 450 arrivals a second for 30 s has 8,987 commits instead of 8,989, no lock timeout, and a largest latency of 10.4 s instead of 14.2 (one run each).

**Queue-order cycles.** In 23115, T1 held one key and was queued behind T0 on another, while T0 waited for T1's key. After 1,640 ms T0 was granted the second key, and
the resulting cycle of holders lasted 680 ms. `--wide` 41891 has the same shape with three members: 1,680 ms, then 740 ms. So the detector is in time, but
age inheritance had not reordered the queue. Why not was not traced. Both seeds still count as failures.

## What remains

On `25f1d0c`, 0 of 1,000 new default seeds fail, 1 of 1,000 with `--wide` (41891), and 1 of 200 with `--large` (42176). That one is unfinished, with 500 clients
on 12 keys and 50 ms links. [Grant order](grant-order.md#donors) has the later traces of both kinds.
`--large --wide` 7055 had not finished after four minutes of real time, and was stopped. It passes on [later code](grant-order.md#inheritance-without-a-threshold).

## A false edge of the request graph

In one `--idle-holders` seed, a withdrawn commit waited 3 s for an idle holder. A leader change had taken its exclusive lock on another key, whose new holder
indirectly waited for it. The graph counted that write as a request, and reported a cycle. The commit never waits for that key: its next prepare is refused for the
lost lock. The graph now omits a key that the attempt was granted exclusively.
