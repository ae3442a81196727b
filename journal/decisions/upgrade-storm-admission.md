# Permits for the readers of an upgrade storm

Figures are simulated, except in the section on the Java client.

## Problem

Oracle seed `--large` 72007 did not finish: 100 clients read about 6 of 10 keys with shared locks, in up to five steps, and write half of them, on 50 ms links.
No cycle lasted 2 s, but 39 clients finished in 100 s, where the check needs 48. It was no unlucky seed: with that workload forced, 3 of seeds 1 to 5 failed too.

The lock tables showed 10 to 28 readers on most keys, nearly all of them waiting elsewhere. An upgrade waited until each had run into a deadlock of its own, one step
at a time, and their retries then joined the next key's readers. That is thrashing, which [contention admission](contention-admission.md) exists to prevent.
But it saw only the first call of an exclusive first request. Here every first request is shared, and 60% have several keys, mostly on different shards.

## Options

The time that the first 48 clients need after the load, on the forced workload. The limit is 100 s.

| Variant | 72007 | Seed 1 | Seed 3 | Victims in the three |
|---|---|---|---|---|
| None | Failed | Failed | Failed | 5,795 |
| No age inheritance | Failed | Failed | Failed | 6,169 |
| An older reader passes younger upgrades | Failed | Failed | Failed | 6,053 |
| Shared requests mark keys and need permits | Failed | Failed | Failed | 3,995 |
| The same, and every call of a first request awaits the permit | 64 s | 76 s | 69 s | 801 |
| Kept: the same, but only keys with a storm limit readers | 56 s | 81 s | 96 s | Not comparable; these ran to their end |
| For comparison, no change, but every read is exclusive | 86 s | 70 s | Not run | |

The earlier suspect, inherited ages that fall without bound, is real (down to -199), but is not the cause: the seeds fail alike without inheritance. It remains.

Permits for readers alone leak. The other calls of a first request take their locks, the transaction then blocks another, and that admits it without a permit.

A retry that locks exclusively what it upgraded exists, in the Java client's [`LockPlanner`](client-upgrade-deadlocks.md). The oracle's clients use the wire protocol and
retry the same requests, as a RESP program does. A server must not raise the mode for them, because a reader then gets `DEADLOCK` for a conflict that nobody
requested ([starvation](starvation.md)). The last row suggests that it would gain no more than permits.

## Choice

Marking keys by third shared locks, as in the fourth and fifth rows, would limit readers that never conflict, and every payment that first reads one configuration key.
So `UpgradeStorms` needs upgrade deadlocks that outweigh the key's reads. It replaces no mechanism; it gives the existing permits a second signal.

All calls of a first request share one entry in the pool, which answers each. With several pools a transaction could hold one permit and await another, so from 256 shards on
only the first call waits, as before. Such a cluster may still thrash on this workload; that was not run.

| On nine forced seeds | Mean and longest time for 48 clients |
|---|---|
| An upgrade outweighs 8 reads, and 8 deadlocks start a storm (kept) | 66 and 96 s |
| 16 reads and 4 deadlocks | 65 and 85 s, without one seed whose clients lost their server |
| 32 reads and 4 deadlocks | 61 and 85 s |
| 16 and 4, with at least 2 permits instead of 4 | 49 and 69 s |

The weights matter little, so the most cautious were kept. The first 20 to 35 s go to the transactions that were admitted before the storm was seen. Two permits are better
here, and on "Groups" (2,150 against 1,952 commits a second), but two stalled transactions would then stop a small pool for 5 s. That is the next thing to try if a seed fails.
24 further forced seeds took 34 to 77 s.

| Before and after | Failed | Victims | Commits | Other failures | Sum of the simulated seconds |
|---|---|---|---|---|---|
| `--large`, 40 seeds from 72,000 | 1, 0 | 68,495, 25,474 | 32,717, 36,837 | 228,408, 389,088 | 1,776, 1,646 |
| The 12 of seeds 90,000 to 90,200 with 50 ms links, shared locks and at most 40 keys | 0, 0 | 26,619, 6,918 | 1,662, 1,661 | 13,945, 119,111 | 1,683, 1,253 |

The cost is refusals: the other failures are presumably `OVERLOADED`, which the oracle's clients retry within 128 ms. Two of the 12 seeds need longer for their first 48 clients or
for all (63 s instead of 51, and 264 s instead of 224). A storm also shares its pool with any other congested keys, whose transactions wait in the same backlog.
`--large --wide` 7055 still passes, but with 19,352 victims instead of 7,982 on an earlier commit; that was not traced. The six such seeds from 60,000 have 11,206 instead of 14,814.

| `GrantPolicyMeasurements` | Parallel | 4 upgraders | 500 upgraders | 64 shared retries | The other six |
|---|---|---|---|---|---|
| Before | 294 | 135 | 162 | 45 | |
| After | 289 | 135 | 157 | 100 | Unchanged |

## The Java client

The first version also limited the Java client's retrying calls. No simulated test showed a loss, but real processes did: the pool refused calls that had queued for their
exclusive locks before. These are runs of `probekv bench --workload upgrade-storm --rate 200 --seconds 10 --zone-rtt-ms 2 --customers 20000`, with three servers and
500 storm clients on three CPUs.

| Variant | Storm commits | Failed calls |
|---|---|---|
| Before | 2,626, 2,694, 2,313 | 0 |
| Permits for all readers | 1,210; 2,463 with the default customers | 86,608; 2,606 |
| Retrying calls are exempt (kept) | 2,679, 2,328, 2,365 | 0 |
