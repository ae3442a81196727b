# The lifetime of a cycle sets the capacity of contended keys

Simulated figures are from `bin/simulate deadlocks mix`, with one seed a cell. "Before" is `34bb33cc`.

## Group transfers

A request could wait at its shard only under a backlog, and no probe followed that wait. A cycle through it lasted until its timeout of 50 to 75 ms,
while chains grew behind it. Only about ten cycles a second cost a quarter of the capacity. These are commits a second on 200 wallets, with hops of 1 ms and 3,000/s offered:

| Variant | 0.1 permits a key | 0.15 | 0.2 or 0.22 | 0.3 | 0.45 | Adaptive |
|---|---|---|---|---|---|---|
| Before | | | | | | 1,270 to 1,550 |
| Always wait at the shard; the permit ends at the prepare | 1,400 | 1,340 | 1,320 | 1,330 | 1,270 | |
| The same without the depth limit | | 950 | | | | |
| The same as the second, with a timeout of 10 ms | | | 1,900 | 1,760 | | |
| Probes follow direct waits instead | | 1,900 | 2,020 | 2,020 | 1,890 | 1,660 |
| That, with the permit kept to the end (kept) | | | | | | 1,860 to 2,000 |

A short timeout suits only one hop length. So a probe follows a direct wait, and a cycle with one is not validated: its direct waits are cancelled with the existing `Reorder`
message, and it forms again through the coordinators. The proof of validation is unchanged. This replaces the rule that direct waits need a backlog. A direct wait costs two
reports to its coordinator, and a probe if its transaction blocks another, at any cluster size.

| Hop, ms | Capacity before | After | p99 at 2,550/s before, ms | After |
|---|---|---|---|---|
| 1 | 1,270 to 1,550 | 1,860 to 2,000 | Overloaded | Overloaded |
| 0.5 | 1,840 to 2,400 | 3,700 to 3,830 | Overloaded | 28 to 36 |
| 0.3 | 2,340 to 2,660 | 5,600 to 6,100 | 42 to 99 | 12 to 14 |

Single attempts (`--explicit`) commit 900 to 960 a second in overload, against 1,040 to 1,080 before. Other changes landed between the builds, and the cause was not isolated.

### What is left

A model of the lock table with fixed delays matched the simulator within 10%. It gives these peaks for hops of 1 ms:

| Policy in the model | Commits/s |
|---|---|
| No depth limit; cycles last 50 ms, or 8 ms | 1,220, 1,720 |
| Today's depth limit, which takes 6 hops; cycles last 50, 15 or 8 ms | 1,440, 1,960, 2,090 |
| The same with 8 ms, and a retry locks its known keys at once | 2,210 |
| A depth limit that takes 3 hops, or none | 2,420, 2,990 |
| Whoever has fewer locks aborts as soon as the holder waits, in 2 hops | 3,040; 3,660 with such retries |

The last row would also abort members of real cycles with `ABORTED`, so it is not allowed. Three hops are possible if the waiter's coordinator asks the holder's directly, and releases the contested
lock itself. That was not built. Applying the depth limit without a backlog lowered p99 at 1,500/s from about 75 to 58 ms, for 150 aborts a second, and was not kept.

## Large transactions among small ones

Six servers, 12 shards, single attempts, and 10% steal time. The large ones read their keys with shared locks and then write them.

Permits were the wrong suspect: the collapse was the same without any. A probe ended at a transaction with over eight calls, and since `e72bb6d1` also wherever the graph is wider than its remaining
width. So a large transaction's cycle lasted until the shortcuts' next period, while it held hundreds of keys. Then the next large ones piled up and deadlocked with each other.

| 4,000/s on 5,000 accounts; large ones have 200 keys | 16 large/s: worst second's p99 of the small, ms | 24 large/s |
|---|---|---|
| Before | 2,098 | |
| No permits at all | 2,134 | |
| A probe width of 256 | 51 | 233 to 234 |
| A dropped probe is repeated when calls end | | 2,084 to 2,629 |
| The initiator probes all its calls | | 714 to 821 |
| And so does the first holder | | 100 to 648 |
| And a pool for large transactions (kept) | | 43 to 149 in six runs |

At 80 large transactions a second, twice their capacity, the small ones kept a p99 of 53 ms. At 10,000/s on 10,000 accounts with ten of 300 keys a second, the p99 was 1,444 ms and rising
before, and is 31 to 40 ms. Giving every initiator's call the whole width failed `SaturationTest`, and giving it to the large ones failed `OverlappingRequestsTest`. Each now gets at least one path.

Two large transactions conflict with the square of their size, so permits per key cannot limit them: 5,000 marked keys allowed 12 at once, and the small ones queued behind those. The new pool
**replaces** the marks of wide writes and the leases of several permits in [wide-admission.md](wide-admission.md). It is one pool for the cluster, with three messages for each shard of a large transaction, and only
on shards that have seen such a conflict within 30 s. At 1,000 servers, 100 transactions of 300 keys a second would send its leader 90,000 messages a second. That was not run.

| 3,000 accounts; large from | 60/s of 40 keys: p99 of the small, ms | 400/s of 12 keys | 800/s of 9 keys |
|---|---|---|---|
| 64 keys | 3,297, at a quarter of the rate | 40 to 56 | 49 to 65 |
| 10 keys (kept) | 38 to 48 | 32 to 51 | The same code |

A version in which exclusive reads also started the limit failed `PairLimitTest`: those queue by age, and need none. The oracle's `--large --wide` seeds 9000001 and 9000005 pass, with 2,201 and 3,197 victims
instead of the earlier entry's 1,259 and 1,579.

## Real processes

Three clusters ran side by side on an idle 32-vCPU machine, for about 30 s from a cold start, three times alternately. "Off" is `e4e2f338` with [these rules disabled](../experiments/cycle-lifetime-off.patch). The vCPUs waited 72 s for the
host in the first run of "off", 14 s in the first of "on", and at most 3.3 s in the others. Every audit of the first two workloads passed; the third has none.

| Workload | Off | On |
|---|---|---|
| Group transfers, 6 CPUs, zones 1 ms apart: p99 at 2,550/s, ms | 194 (3,730 failed), 133, 274 | 39, 32, 27 |
| Commits/s of the arrivals at 8,000/s | 2,244, 1,754, 1,795 | 2,352, 2,785, 2,311 |
| p99 at 2,550/s, from 4 s after that, ms | 21, 34, 102 | 31, 12, 10 |
| `payments-locking`, 6 CPUs: p99 at 10,000/s, ms | 12,796, 19,333, 17,154 | 213, 123, 156 |
| Commits/s at 13,000/s | 2,048, 4,102, 3,297 | 11,659, 12,287, 12,187 |
| Commits/s at 16,000/s | 2,508, 1,322, 1,287 | 2,306, 4,271, 3,000 |
| [RESP](../measurements/large-mix.py), 10,000/s on 10,000 accounts with 25/s of 300 keys: p50 of the small, ms | 5,133, 5,117, 4,975 | 2,207, 4,747, 2,463 |
| Failed small ones of 140,000 | 13,457, 30,539, 24,781 | 4,217, 13,452, 14,653 |

**`payments-locking` still collapses.** It loses most of its goodput beyond its peak; the limit by label is the first suspect. The RESP mix collapsed in all six runs, and 97% of its large transactions failed. The simulator held that mix through a pause of 400 ms, but a similar one collapsed after a pause of 1 s, with leader changes. Only a large *write*
counted as a conflict, and large transactions that pile up never reach their writes. So new leaders never started the limit, and the victims' ends raised it.

| 4,000/s on 4,000 accounts, 20/s of 200 keys | p99 of the small in the sixth second after the pause, ms | Commits/s |
|---|---|---|
| `e4e2f338` | 6,029 | 1,427 |
| A holder that waits for a lock keeps its permit | 5,907 | 888 |
| And a large read of a blocked large reader's key is a conflict (kept) | 21 | 3,877 |

**That last change has not run on real processes.** There the six cold servers had ten CPUs and the Python generator four, which may also have been a limit.
