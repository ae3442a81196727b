# Starvation and long queue-order cycles

All figures are simulated.

## Problem

On `e6feb9a`, oracle seeds 104 and 1366 had unfinished transactions 100 s after the load: 48 clients on 3 and
5 keys, mostly shared and parallel requests, 50 ms links. Seed 1366 had 2,215 victims and 16 commits. Promotions
and the convoy rule each had a bound, but reorders and victims' successors had none. Each retried victim joined
the readers again through a soft-edge reorder, so the writer's lock was never free.

## Options

One limit at the grant covers every rule that reorders a queue. It protects the earliest waiter rather than the
oldest, because the oldest also depends on the waits of younger holders. A refused reorder would leave its cycle
in place, so the request fails with `UNAVAILABLE`. Every wait ends, but at first nothing bounded how often one
transaction got that error; see the last section.

The first version, which the tables measure, made such a request exclusive instead. The oracle reads modes from
the lock table and accepted that. The independent check on nine machines did not: a reader got `DEADLOCK` for a
conflict that no client had requested.

The table gives the simulated second at which the last transaction finished, on `e6feb9a` with each rule.

| Rule | Seed 104 | Seed 1366 |
|---|---|---|
| None | over 110 | over 110 |
| Bypass limit: 16 handovers, one generation of joining holders | 81 | over 110 |
| Bypass limit with two generations; the rows below add to this one | 73 | 69 |
| After 3 victims in a row, the oldest waiter goes first | 71 | over 110 |
| After 3 victims, the queue is sorted by age | 78 | over 110 |
| After 2 victims, no request joins the holders past an older head | 59 | 63 |
| No such join after 1 victim, and the oldest first after 2 | 56 | 46 |

The wrong guess was that age order would help; stopping the joins did. The kept rule is the bypass limit with two
generations, and no join after one victim. That ends after 1 s, or it would suspend the convoy rule behind an
in-doubt holder. `StarvationTest` scripts each way of passing.

## Queue-order cycles over 2 s

With everything finishing, both seeds failed again on `adfbf7b`, the only two of 5,000: a two-member queue-order
cycle lasted up to 2,340 ms. Queue dumps showed 30 waiters in partly opposite orders, with the sort stopped by
blockers. Edges only led to the nearest waiter, so each period revealed few of the hundreds of cycles. These
variants ran on 24 seeds forced to that workload:

| Variant | Seeds with a cycle of 1,980 ms | Longest, ms |
|---|---|---|
| None | 5 | 3,000 |
| Edges for 64 waiters instead of 32 | 5 | 3,000 |
| The sort passes all but reordered waiters | 4 | 3,160 |
| Blockers sort first | 20 | 7,360 |
| An older blocker passes a younger one | 3 | 2,620 |
| The last, and direct edges from older waiters and blockers | 0 | 1,240 |

The last is kept, with direct edges only in a queue that is out of age order, so that a plain hot key sends none.

## The oldest transaction was refused

The bypass limit ignored age. `StarvationTest` and `BypassRefusalTest` script it: two generations of readers pass a
young writer, and the oldest transaction is the third. It got `UNAVAILABLE`, and could again behind the next writer.

| Option | Assessment |
|---|---|
| Abort the cycle's youngest member instead | A soft cycle is not validated, so it needs a new kind of abort at another server. |
| Abort the writer | It loses its position for nothing, since the reader is compatible with the holders. |
| Let a request pass if it is older than the earliest waiter | It could then pass an older writer behind that waiter without limit. |
| Let it pass if it is older than every earlier waiter | Kept. |

Only the last was built. A transaction is now refused only in favour of one at least as old, and passed beyond the
limit only by older ones, which are finitely many. No mode changes, so no new hard edge and no `DEADLOCK` can
follow. The request is either granted or refused, so its cycle ends either way. The limit of 16 handovers has no
exception: it refuses nobody, and a cycle that it leaves becomes hard.
