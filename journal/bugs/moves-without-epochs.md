# A move of credits from cluster version 1 counted twice after an accepted loss

**Problem.** [Epoch sums](stripe-loss-counts-credits-twice.md) make each credit count once, but only for moves at cluster version 2. At version 1, a move
zeroed the stripe and raised the home value, and left no record. If `accept-loss` later resumed the stripe's shard from a disk from before that move,
both had the credits. It was known from the code and had no test. In the simulator, 5 became 10, and 4 became 9.

A finalized 1.1.0 had it too: 5 credits moved before the finalization and 3 after it. The survivor had 5, the home value had taken 3, and 8 became 10.

## Options

| Option | Result |
|---|---|
| Open only finalized directories whose replicas have all caught up | The study's proposal. It refuses the data of three releases, and does not cover a survivor that is an old image. |
| Raise the version at the start, and rely on the stop to let every replica catch up | Needed anyway, but leaves old images, and a server that never returns. |
| Count a stripe without epochs as 0 once its shard has accepted a loss | Never counts twice. But credits stay on a stripe until a debit needs them, so it could drop a merchant's whole balance that a survivor has. |
| Add 2^60 to both sums of epoch 0 at a migration, so that every earlier stripe has no excess | Needs no new rule for reads. But if the home shard loses the migration, a reader of 1.1.0 adds 2^60 to the counter. |
| A marker entry for each stripe, written by the migration | Also covers the last case under Remaining. It doubles every home value: 12 more bytes a stripe in each version, or 12 KB at 1,000 stripes. |
| Merge each old counter, and let it be striped again | No new transaction, but a hot counter would be plain for as long as any home replica is down. |
| **Move all credits once, and let the home value's entry supersede a stripe without epochs** | Chosen. It changes no format, so it works in a mixed cluster and after a rollback. |

## The rule

One transaction gives a stripe its epochs and the home value its entry for that stripe. So a stripe without epochs beside such an entry is from before that
transaction, and whatever it has is at home. `StripedCounter.decodeStripe` returns it with exactly the credits that the entry has taken. With 0 instead,
the next put would lower the entry, and a second loss could count the difference.

The planner checks each striped counter once per leadership and stripe count. If an entry is missing, it asks for a move of all credits, which is a put of the counter's own value.
It loads an uncached home value itself. A read through the coordinator would count as one, and would merge idle counters at every restart.

A server raises a directory from version 1 to 2 at its start, unless a member answers at version 1. The version spreads by itself, so one upgraded server would
otherwise stop all servers of 1.0.0, or end the rollback of an unfinalized 1.1.0. It does not go to 3: that remains the operator's step for every cluster.

**It replaces** every writer of version 1: `canRecordMoves`, the leader's unlogged confirmations, and the moved sums of 486420a9, which was no release.

**Cost at 1,000 servers.** A new leader decodes at most 1,024 home values. A migration locks one counter like a put, once in its life, and a server's loop runs four at a time.
A server with a directory of version 1 opens one connection to each member, once, and waits at most 5 s.

## A home value from before the migration

The loss came first, or both shards resume from such disks. Let the stripe have 5 and the home value 5. Either the credits moved, or the home value had 5 others.
The bytes are equal, so no value is right in both cases. The surviving credits used to count, and 7 became 12 in the simulator.

| Option | Result |
|---|---|
| Count them, and warn | Still a wrong balance, from which a debit can succeed |
| Drop them | Loses a merchant's whole balance where the survivor was current |
| Refuse the `accept-loss` | Stops a whole shard for a few keys, and the stripe's shard does not know its home values |
| **Refuse every use of that counter's value** | Chosen. A put or delete needs no value, and ends it. |

`UncertainCounters` has the rule: the home value has no entry for epoch 0 of a listed stripe, that stripe has credits of epoch 0, and a cluster epoch has resumed its slot.
Migrations and merges obey it too, because they would make the guess permanent. Losses that an earlier release accepted are left alone: that release has already served its sum.
A cluster without an accepted loss pays one test of an empty list for each gathered counter.

## Remaining

- **An unrecorded move after a recorded one cannot be detected.** In 1.1.0, puts and merges keep existing epochs at any version, but funding records its move only if its own server knows of the finalization.
  So let another server's put begin the epochs, let m credits arrive, and let the home leader fund them before it learns the version. In run 1, the home value was h before that, and the stripe's survivor ends just before the funding.
  In run 2, the put wrote h + m, and no funding follows. Both leave equal bytes in both shards' stores, and the counter is h + m in one and h + 2m in the other.
  Run 2 is the normal state of every counter of 1.1.0, so a refusal would hit each one with unmoved credits, at every `accept-loss` during the upgrade. A second migration with a marker would protect only home values written after it.
  It takes a counter near its floor, and a survivor that stopped in the second of that finalization and never caught up. The documents list it under the half-applied transactions of `accept-loss`.
- If 1.1.0 began a stripe's epochs with a funding, credits that arrived during that transaction count as moved, for a survivor whose log ends just then.

**Tests.** `UpgradedStripeLossTest` rewrites prepares to those of version 1. Without the migration, four cases fail, and without the refusal, two others. `checks/bugs/upgrade` opens real directories.
