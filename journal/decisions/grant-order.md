# Granting first to waiters that block others

With FIFO queues, a free key often goes to a transaction that holds nothing, while one that holds
other contended keys keeps waiting. Figures are commits a second in the simulator (six servers, 1 ms
one way, one seed a cell). `MAX_PASS_COUNT = 0` in `WaitQueue` gives FIFO.

## Which waiter goes first

Group transfers on 400 wallets, with an early version of contention admission:

| Rule | 32 clients | 512 clients | Mean recovery from a 1 s stall |
|---|---|---|---|
| FIFO | 1,597 | 1,034 | 1,975 ms |
| The first waiter that blocks another | 1,716 | 1,518 | 1,829 ms |
| Most lock requests so far, then blockers | 1,734 | 1,573 | 1,608 ms |
| Blockers, then most lock requests (chosen) | 1,684 | 1,580 | 1,558 ms |

## Gain with the final admission

| Workload | FIFO | Blockers first |
|---|---|---|
| 2 of 10 keys, 64 clients | 87 | 378 |
| 2 of 100 keys, 64 clients | 1,311 | 2,991 |
| 2 of 100 keys, 256 clients | 52 | 3,403 |
| 2 of 1,000 keys, 64 clients | 7,141 | 7,151 |
| 2 of 1,000 Zipf keys, 64 clients | 393 | 650 |
| 3 of 100 keys, 64 clients | 716 | 799 |
| 3 of 100 Zipf keys, 256 clients (the largest loss) | 252 | 230 |

It is kept. The cost is fairness: a head can be passed 8 times, by waiters among the first 64. It has
not been compared on real processes or on `payments-locking`.

## Blockers beyond the first 64 waiters

`payments-locking` collapsed just above its peak: offered 13,000/s, it committed under 9,000/s. A holder of
one merchant waited at the tail of another's long queue, where no promotion saw it, so its own merchant's
queue grew long too. Each queue now lists its blockers, and the first is always a candidate.

Simulated checkouts at 6,000/s with one second at twice that rate, two seeds:

| Rule | Commits in the ninth second after the burst | Aborts | p99 back under 50 ms |
|---|---|---|---|
| The first 64 waiters | 3,563 and 3,547 | 2,273 and 742 | not within the run |
| Any blocker | 5,916 and 5,919 | 6 and 4 | in the fourth second |

On real processes, 14,000/s offered then gave 13,695 to 14,029/s in three runs. Other changes landed
between the two real-process builds.

# One GrantPolicy

Nine rules were spread over two packages, and some existed only to bound others. `GrantPolicyMeasurements` prints the mean commits a
second of three seeds. The two patches beside this entry add the switches; the one for the old rules applies to `eea03ff`.

| The old code without | 2 of 10 | 2 of 100 | Zipf | Groups | Checkouts | Parallel | 500 upgraders | 64 shared retries | Settlements |
|---|---|---|---|---|---|---|---|---|---|
| Nothing | 373 | 3,311 | 226 | 1,029 | 814 | 146 | 77 | 26 | 10,258 |
| The victim's successor | 369 | 3,301 | 229 | 884 | 814 | 111 | 59 | 27 | 10,258 |
| The exclusion after a victim | 373 | 3,311 | 226 | 1,029 | 814 | 146 | 77 | 7 | 10,258 |
| Blockers first | 85 | 131 | 154 | 50 | 582 | 132 | 75 | 26 | 10,258 |
| Convoys | 373 | 3,311 | 226 | 1,029 | 814 | 146 | 80 | 26 | 2,372 |
| The sort of parallel waiters | 373 | 3,311 | 226 | 1,029 | 814 | 146 | 113 | 33 | 10,258 |
| The reorder of blocking adds | 373 | 3,311 | 226 | 1,029 | 814 | 146 | 77 | 26 | 10,258 |
| Queue-order edges | 373 | 3,311 | 226 | 1,029 | 814 | 150 | 85 | 22 | 10,258 |

Upgrades must go first, and the bypass limit is what prevents starvation, so neither was removed. No workload here reaches the reorder of
blocking adds; `LinkedConvoyTest` now runs the load for which it was added.

Age order then replaced the successor, the exclusion and the sort. With it, the successor changed no workload by more than 12%, and lost in most.

| The new code without | 2 of 10 | 2 of 100 | Zipf | Groups | Checkouts | Parallel | 500 upgraders | 64 shared retries | Settlements |
|---|---|---|---|---|---|---|---|---|---|
| Nothing | 343 | 2,912 | 279 | 1,237 | 832 | 301 | 158 | 41 | 10,261 |
| Age order | 366 | 3,244 | 277 | 1,186 | 805 | 296 | 97 | 37 | 6,760 |
| Blockers first | 167 | 290 | 163 | 720 | 646 | 301 | 158 | 41 | 10,261 |
| Convoys | 343 | 2,912 | 279 | 1,237 | 832 | 301 | 174 | 41 | 2,376 |
| Cycles: the waiter always gets `ABORTED` | 343 | 2,912 | 279 | 1,237 | 832 | 301 | 158 | 86 | 10,261 |

Four upgraders commit 134 a second. Load control changed between the tables, so they are not exactly comparable; "Groups" was 867 just
before that change. Age order loses 6 to 10% on two-key transfers. The cycle rule halves the throughput of clients that retry
with shared locks, and is kept because it spares an abort in the ordinary case.

Passing only for transactions that block others gave 2,435 and 717 on "2 of 100" and "Groups". Counting requests as well gave 2,895 and 1,000.
Leaving out first requests raised "Parallel" from 214 to 291, because their queues then agree.

## Age order alone starves

The wrong guess was that finitely many transactions are older. In seed 62 of the large oracle, older ones were refused on one shard and
retried for ever, each time at the front of another shard's queue. So the earliest waiter is passed by at most 16 handovers. A limit of 8
cost 500 upgraders 14%, and 16 nothing.

## Floor batches

An add that escrow could not decide became exclusive, so an account at its floor committed one add for each replication. The figures are
p50 and p99 in ms, for 3,000 debits and 1,500 credits a second in `FloorLatencyTest`.

| Case | p50 | p99 |
|---|---|---|
| Far from the floor | 5.7 | 6.5 |
| At the floor, granted in `ADD` mode but in queue order | 4,323 | 8,499 |
| At the floor, with batches | 8.5 | 15.8 |

Two options were rejected without being built. If credits never wait, some are always pending, so no debit ever fails under every outcome.
Declining a debit while ignoring later credits is wrong: such a credit can precede a committed debit through another shard.

The account was at first striped because of its credits, after which a third of its adds were refused. A declined add now counts as a read.

## Linked convoys on 400 servers

At 150,000/s, checkouts to two merchants held an add on one and queued behind a settlement on the other, for 5 to 10 s, and p99
was 5 to 6 s. The rule that had dissolved such convoys had been removed, on the assumption that the detector's reordering finds
them; on the congested fleet it did not. Queued adds now pass the exclusive waiter at doubling intervals, which needs no
message and still lets the holders drain.

## Age inheritance

Sorting by age does not stop a holder from being queued behind an older transaction that waits for it on another key. When the older one gets
the lock, the cycle becomes hard and costs a victim. The edges between waiters that found such cycles had been removed with their quadratic cost.

Now each stalled hold carries its waiters' least effective age, minus one, in the messages that shortcuts already send. No message is added.

| `GrantPolicyMeasurements` | 2 of 10 | 2 of 100 | Zipf | Groups | Checkouts | Parallel | 500 upgraders | 64 shared retries | Settlements |
|---|---|---|---|---|---|---|---|---|---|
| Without | 343 | 2,912 | 279 | 1,183 | 832 | 302 | 158 | 40 | 10,245 |
| With its first version | 347 | 2,951 | 277 | 1,261 | 832 | 297 | 174 | 41 | 10,245 |

A compatible waiter that inherits its way to the head would join the holders, so the limit on generations applies to it. Leaving it behind
the head at that limit left cycles of 4 s. Refusing it would abort a transaction without a proven cycle. So it becomes the head, and waits for the handover.

In a graph that keeps changing, ages keep falling by one for each hop. The end of a lasting chain then lags behind its start by as much as it
gains, and the cycle stays. That is the remaining failure. These runs force 48 clients with mostly shared locks on 50 ms links:

| Variant | Seeds | Failed by a cycle through a queue | p90 of a seed's longest, ms |
|---|---|---|---|
| Ages never expire | 291 | 2 | 1,200 |
| A decrement of 64 on edges older than 600 ms | 284 | 2 | 1,080 |
| Ages expire (kept) | 201 | 1 | 1,160 |
| Both | 207 | 1 | 1,060 |

The wrong guess was that a larger decrement would outrun the falling ages; one of its seeds also left 7 clients unfinished. Expiry is kept because an age that stayed in one queue and not in
the next made them disagree for good.

## Ages that fall around cycles

In `--large` 22037, inherited ages had reached -547 when the oldest transaction's was 14, and that one was 14th in a queue. This is the count to
infinity of distance-vector routing: some short-lived cycle always exists, and lowers the ages of all that it reaches. So now an edge passes an age on only
after both its waiter and its hold have lasted for some periods, by when most deadlocks are broken. On the 12 hardest `--wide` seeds:

| Edges that pass an age on | Seeds with a cycle of 2 s through a queue | Longest, ms |
|---|---|---|
| All stalled ones | 7 | 4,960 |
| None | 12 | 8,140 |
| The waiter has lasted 600 ms | 2 | 2,320 |
| The waiter and the hold have | 0 | 1,740 |

On 48 seeds with 48 clients, 30% wide transactions, shared locks and 50 ms links, after the [changes to withdrawal](deadlock-oracle.md#unfinished-seeds-the-withdrawal-of-commits):

| Threshold | Longest, ms | The same if a wide transaction passes its age on at once |
|---|---|---|
| 600 ms | 2,360 | 1,840 |
| 400 ms (kept) | 1,760 | 1,660 |
| 200 ms | Not run | 3,380 |

The immediate message gained too little at 400 ms to keep. The threshold was tuned on these seeds. With reader windows, which came later, one of them
lasts 2,300 ms: its members' ages fell by 2 every 400 ms and stayed equal, presumably below a cycle that outlasted the threshold.

An inherited age now proves a lasting wait. So a compatible head with such an age gets the same rule as a waiter in a cycle: it joins the holders, or
beyond the second generation is refused. That replaces its wait for the handover, with which readers could pass a writer 18 times instead of 2.

## Donors

In `--wide` 41891 the waiter's age fell by one in each period, and the holder, which inherits it one period late, only ever tied with it.
`OracleRegressionTest` scripts that with a waiter on another cycle. It fails when ages fall around the cycle, and passes with only that removed.
So an age now lists its donors, as a path-vector route does.

These are the first 60 `--wide` seeds from 50,000 with 50 ms links, 32 or 48 clients, 30% wide transactions and shared locks. All rows but the first
also limit reader convoys to 8 writers.

| Variant | Failed | p90 and longest, ms | Attempts |
|---|---|---|---|
| `f4baf18` | 1 | 1,540 and 2,220 | 31,856 |
| A donor inherits nothing from its own chain | 1 | 1,520 and 2,520 | 32,666 |
| The same, with a threshold of 200 ms instead of 400 | 0 | 1,480 and 1,780 | 34,612 |
| A donor inherits the same age, and a waiter precedes its donors in a queue (kept) | 1 | 1,540 and 2,080 | 32,225 |

The second row's failure, 53126, was its own: the holder kept its age while its waiter's went on falling. The last row's, 50442, was not traced.
The scripted case is fixed, but 60 seeds show no change in the failure rate. The lower threshold was not run with the kept variant.

## Reader convoys past many writers

`--large` 42176, 32078 and 32127 break every cycle within 1,300 ms, so they keep promise 3. The lock tables of 32078 show starvation by priority inversion. Dozens of young
readers hold one key of their first request and wait for another. They inherit an old age, pass the old transactions in every queue, and then deadlock
with each other. The oldest waiter was passed for the whole 5 s of the trace. Convoys had admitted them. All rows but the first have the second variant above.

| Readers pass, in a convoy | Victims in the three seeds | Last client finishes, s |
|---|---|---|
| Any number of writers (`f4baf18`) | 3,595, 2,331, 2,696 | Failed, failed, passed |
| 8 | 440, 266, 3,328 | 154, 133, failed |
| 1 (kept) | Not run, not run, 1,697 | 254 in the third |
| None | 416, 255, 1,246 | 151, 133, 209 |

On the final code, 42176 and 32078 pass with 416 and 257 victims. 32127 is unfinished with 1,792, and its cycles last up to 1,100 ms; it was not traced.

One is kept, so that a single writer behind a slow reader does not stop all other readers. Two now do. `GrantPolicyMeasurements` was not rerun.

## Inheritance without a threshold

The threshold of 400 ms protected against falling ages, and stayed when donors were added. Two traces show its cost.

`--wide` 50442 fails only with the convoy limit of 8; with the limit of 1 its longest cycle is 1,460 ms. A reader held one key and was queued behind its own waiter
on another. It inherited nothing for about 600 ms, by when the waiter had that lock too. The resulting cycle of holders lasted 1,480 ms, during which
some of their locks vanished, presumably in a leader change. In `--large` 32127 the oldest transaction waits at each step for young readers, which stay at the
back of other queues until the threshold has passed.

Now every stalled hold inherits. Each row changes only the threshold. The wide seeds are the 60 above.

| Threshold | Wide: median, p90 and longest cycle, ms | Wide: victims, attempts, sum of seconds | 32127 | 2 of 100 | Zipf | Groups | 500 upgraders |
|---|---|---|---|---|---|---|---|
| 400 ms | 1,240, 1,500, 1,700 | 19,131, 29,464, 2,628 | Unfinished at 254 s | 2,855 | 262 | 2,016 | 160 |
| 200 ms | 1,140, 1,380, 1,640 | 18,615, 30,877, 2,818 | 249 s | Not run | Not run | Not run | Not run |
| None (kept) | 1,100, 1,380, 1,860 | 16,548, 33,917, 2,755 | 190 s | 2,825 | 270 | 1,952 | 162 |

The other workloads of `GrantPolicyMeasurements` change by at most one commit a second. Typical cycles are shorter, but the longest is not, and the wide seeds take
15% more attempts. `--large --wide` 7055 passes either way: with 7,982 victims and 1,080 ms instead of 29,828 and 1,340 ms.

**The convoy limit, on new seeds.** These are the first 20 `--large` seeds from 61,000 with 50 ms links, shared locks and at most 40 keys, without a threshold.

| Readers pass | Failed | Commits | Victims | Lock timeouts | Sum of the simulated seconds |
|---|---|---|---|---|---|
| Any number of writers | 1 (61292) | 3,585 | 54,273 | 950 | 2,081 |
| 1 (kept) | 0 | 3,614 | 44,330 | 1,262 | 1,839 |

The limit gives fewer victims in 14 seeds and more in 4. With the threshold of 400 ms, it changes only one workload of `GrantPolicyMeasurements`: 500 upgraders
commit 160 a second instead of 164.

**What remains.** `--large` 72007 is unfinished with and without the threshold. It has 100 clients that read 10 keys in shared mode and upgrade, on 50 ms links.
Without the threshold, inherited ages there reach -44 while the oldest transaction's is 44. So ages still fall: presumably one outlives its origin, and each retry
is a new donor. The wrong guess was that bounding a chain would finish the seed. It still fails if a chain restarts from the waiter's own age at a donor,
and after 8 or 32 edges. The cause was not in the grant order: see [upgrade storms](upgrade-storm-admission.md).
