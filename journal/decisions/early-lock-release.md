# Early lock release with commit dependencies

## Problem

In `payments-locking` about one payment in ten locks the top merchant exclusively, so 12,000 payments a
second allow a mean hold of about 0.8 ms. Temporary timers on checkouts that had queued for their first
merchant, at 3,500/s, showed where the hold went:

| Interval | Mean |
|---|---|
| Grant to proposed prepare: two round trips through the client, and the wait for the fee account | 1.0 to 1.5 ms |
| Proposed to durable | 1.1 ms |
| Durable to decided | 0.3 ms |

Releasing at the proposal removes the last two, and shortens the first to about 0.8 ms, because the fee
account is released early too. What remains is eight message hops that the workload dictates.

## Result

Three servers on 12 cores of an otherwise idle 32-core AMD EPYC virtual machine, the generator on 8 others,
`--server-option max-turn-interval-us=0`. One build ran alternately with the client's request for uncommitted
reads off and on, in steps of 5 s. Every audit passed. The cells are p99 in ms; the SLO is 50.

| Offered | Off, three runs | On, three runs |
|---|---|---|
| `payments-locking`, 3,500/s | 40, 51, 46 | |
| 4,000/s | 709, 276, 141 | 10, 12, 9 (2 s steps) |
| 10,000/s | | 8, 8, 7 |
| 12,000/s | | 18, 12, 34 |
| 13,000/s | | 25, 74, 192 |
| 14,000/s | | 165, 720, 748 |
| `payments`, 30,000/s for 6 s | 14.3, 7.2, 7.0 | 7.0, 6.8, 7.6 |
| Its server CPU per payment, µs | 253, 225, 229 | 229, 220, 235 |

Single earlier runs, before blockers were [promoted from anywhere in a queue](grant-order.md), gave these
highest steps within the SLO:

| Configuration | Payments a second |
|---|---|
| Two loops a server, no turn pacing | 11,000 |
| One loop | 11,000 |
| One client thread | 11,000 |
| Three loops (the host was busy during this run) | 7,000 |
| Turn pacing of up to 1 ms | 5,000 |

## Design

[Architecture](../../docs/architecture.md#early-lock-release) has the rules. These alternatives were rejected
on paper:

| Option | Why not |
|---|---|
| Log a dependent's prepare only after the writer commits | It needs no format change, but each holder still takes a replication round. |
| Let every transaction read undecided writes | RESP could answer `DUPLICATE` for a record that aborts, and a client could decline and roll back on a balance that never existed. |
| Release only keys that already exist | It fixes `DUPLICATE` but not the decline. |
| Validate the reads whenever the client's function throws | A floor that the client evaluates itself has already rolled the attempt back. Instead a reply says that it is uncommitted, and the function runs again on committed values. |
| Release when this shard's locks are granted | The writer could wait on another shard for its own dependent, in a cycle that the detector cannot see. |
| Evaluate adds against the undecided value | `CONDITION_FAILED` is final, and escrow would need both outcomes. |

Traps:

- **The vote must follow from the log.** A commit rewrites its dependents' stored prepares: it removes itself
  and raises their timestamps. Checkpoints need nothing else, and a new leader takes a listed dependency that
  is no longer prepared as aborted.
- **A new leader can hear of a dependent's commit before the writer's.** It ignores that, and recovers the
  outcome once the writer is decided.
- **A transaction without writes** does not know the commit timestamp of what it read, which the next writers
  of its other keys must exceed. It takes one more round, only after an uncommitted read.
- **One in-doubt writer would put its whole chain in doubt.** The leader that proposed a dependent knows that
  nobody has voted for it, so after 1 s it aborts it through the log. A later leader cannot know that.
- **A chain that will abort could grow as fast as it aborts**, because each refusal waits for its prepare to
  be durable. The writes are therefore dropped at once, and early release pauses on that shard for about one
  commit's duration. The pause rests on an estimate and was not measured alone.

## Checks

`EarlyReleaseTest` scripts aborts, leader changes and a stalled writer. Simulator seeds -7,500 to 2,499 passed,
with at least 38,000 early releases and 360 aborts of dependents. On real processes `payments-locking` passed
its audit through a partition and a kill. `probekv check` uses single attempts, which read only committed
values, so it does not reach this path.

## Second review: a refusal could turn into a vote to commit

A review after the lost commit of seed -4026880 traced each vote through leader changes, splits, snapshots, checkpoints
and the forgetting of outcomes. It found no fault in the fix `52d1ebf`, and one other bug with two paths.

Before early release, a logged prepare was a vote to commit, so `findVote` could always answer `Prepared` for it. A
dependent's prepare is logged and may still be refused. The shard could then tell the coordinator `Refused`, and
a recovering participant `Prepared`. That participant committed its part of a transaction whose client had a definite error.

| Path | Window |
|---|---|
| The refusal's fence is created ahead of the log. An earlier `RaiseFloor` entry then removes it, before the outcome entry removes the prepare. | One replication round, for a dependent that is over 11 s old |
| A deposed leader learns of the abort before it applies the prepare, and so records no fence. | Until it steps down |

Two new tests in `EarlyReleaseTest` read the aborted write before the fix. `findVote` now refuses a prepare that is
aborted or still has dependencies.

## Seeds that concentrate on it

Seeds from 10¹² on use a workload in which most transactions qualify for early release, and aim faults at the shard that
holds a chain. They also send vote and floor queries at once, which recovery sends only after seconds. Each known bug
was planted again in a scratch copy:

| Planted bug | Failures in 500 such seeds | In 500 other negative seeds |
|---|---|---|
| `findVote` reports a refused dependent as prepared | 14 | 0 |
| A new leader restores stale dependencies (before `52d1ebf`) | 1 | 0 |
