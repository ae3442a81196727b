# Flat locks cut a shard leader's allocation by two thirds, and its CPU much less

Locks and holds have since [become objects again](staged-prefetching.md), which are 6% faster once a batch is prefetched.

## Problem

A shard's leader took 15.8 µs of a saturated payment, and no method took over a tenth of that. The goal was a third of the time, and
almost no allocation.

A profile of `34bb33cc` on three one-loop servers (83 µs a payment in all, on a busy machine) divided 19.7 µs and 4.3 KB like this:

| Part | µs | KB |
|---|---|---|
| Requesting locks, of which escrow's read of the counter was 0.5 µs and 0.6 KB | 2.4 | 1.1 |
| Releasing them, of which the tree of floors was 0.2 µs and reading the clock for long turns 0.4 | 1.5 | 0 |
| Finding, creating and admitting the transaction | 1.8 | 0.5 |
| Checking the granted call, reading its values, building the prepare, voting | 2.3 | 1.0 |
| Stripe planning and admission | 0.8 | 0.1 |
| Prefetching and finding values | 3.6 | 0.3 |
| Applying decisions | 1.5 | 0.4 |
| Encoding the log entry | 2.0 | 0.5 |
| Ticks, direct locks, snapshot reads and dispatch | 3.8 | 0.4 |

## Design

| Before | Now |
|---|---|
| A map node, a `Lock` and an `Escrow` with a red-black tree for each key | One 128-byte record in `LockSlots`, with a key of up to 64 bytes in place |
| A `Hold` for each grant | One 56-byte record in `HoldSlots`. `Hold` is a copy, made for the detector and for reports. |
| A linked map of transactions, each with a map of waits | `TransactionIndex`, and a map only after the first wait |
| Decoded writes, a `PrepareBuilder` with three lists, and a set of written keys | A cursor. The log record shares the request's bytes, and written holds are marked. |
| A stripe decoded into five objects for each add | Its number is read in place |

**There is one implementation.** Compatibility, upgrades and escrow work on the records, whether or not anything waits. A `Lock`
object adds a queue, intents and a vertex to a record, and reads its holders from there. So snapshot reads, splits, recovery and the detector
need no conversion step before they see a transaction that never waited. The study had proposed such a step, and eight places to call it.

- **Records have no references,** so G1 neither traces them nor marks cards for them. They lie in pages of 64, and a new one takes the lowest
  free id, so a tick can free the pages of a burst. One array that doubles was rejected on paper: the 400,000 locks that the smallest memory
  budget admits would need 64 MiB in one piece, and 96 MiB while it grows.
- **Escrow keeps one maximum of the holders' floors.** A release does not lower it. Only an add that would cross it visits the holders, and corrects it. Decisions are
  exactly as before. The worst case is one visit of all holders for each add, if every release removes the highest floor and every add lands just below it.
- **A transaction remains one object** of about 190 bytes, with a charge of 32, and its prepare has one callback. Dependents, blocked reads and the stripe guard keep
  a transaction after its release and ask whether it has ended, so a reused slot would need a generation in each of them.
- **Calls remain records.** The loop's queue is what lets a turn prefetch for many calls, and a direct call from the coordinator would lose that.

Nothing depends on the number of servers. An idle leader has 12 KB of records, and keeps at most 0.2 MB after a burst, besides 20 bytes for each transaction
of its peak.

## Each change's own gain

**The goal is missed: the leader takes about 10% less time, not two thirds less.** Its allocation fell from 3.9 to 1.3 KB.

[LeaderBench.java](../experiments/LeaderBench.java) runs one leader on checkouts, with its apply and the encoding of its log entries, but without sockets, replication or
a store. It loads several commits into one process, and they take turns. A turn starts 64 checkouts, after other work has touched 1 MiB. Cells are the medians of three
runs, in µs a checkout. **All ran on a machine with a load average of 70 to 100 on 32 vCPUs.** Nothing here was timed on an idle one.

| Commit | µs | Bytes | Own effect of the change |
|---|---|---|---|
| `34bb33cc` | 14.0, 15.2, 14.3 | 3,860 | |
| Writes stay encoded, and the leader still decodes them | 16.3, 16.5, 15.8 | 6,540 | |
| **Flat locks and holds** | 17.1, 18.2, 16.2 | 5,850 | **2 to 11% slower,** and 0.7 KB less. The fastest tenth of the blocks differed by at most 3%. |
| The value table, and others' changes | 16.6, 17.9, 15.8 | 4,650 | |
| **The cursor, the transaction index, counters read in place, fewer clock readings** | 13.5, 14.9, 13.7 | 1,320 | **13 to 19% faster,** and 3.3 KB less. Most of that is the decoding that the second row had added. |
| Routing by class, and others' changes of half an hour | 12.4, 13.9, 12.8 | 1,300 | 7 to 8% faster; not separated |

| Other loads, one run each | `34bb33cc` | Now |
|---|---|---|
| One-shot checkouts | 13.5 µs, 4,630 bytes | 11.6 µs, 1,110 bytes |
| Checkouts that queue for 600 customers | 18.2 µs, 4,420 bytes | 16.1 µs, 1,950 bytes |

The flat table stays although it gains no time by itself. It takes keys inside encoded writes, which the next step needs, and a map would have needed a `Key` for each.
A map of young objects behind the same cursor was not built, and might be as fast.

A real cluster agrees. Its leaders allocated 1.4 KB a payment instead of 4.3, and took 37% of the loops' samples instead of 38%, while other parts of the loops shrank too.
Those are single profiles, under 900 and 2,000 closed-loop clients.

`payments-locking` with 60 closed-loop clients committed 546, 701 and 727 a second at `34bb33cc`, and 1,052, 804 and 1,054 at `8b65ccb0`, in alternating runs on three
contended CPUs. Every audit passed. That shows no loss, but the runs were not warm, and the later commit has all other changes of the period too.

### Stages

The variants took turns in one process, every 2,048 checkouts in the benchmark and every 100 or 200 ms in the servers. The servers' figures are the loops' µs a prepare, under 900 and 1,200 closed-loop clients.

| Variant | Benchmark, 64 checkouts a turn | 256 a turn | Servers | Kept |
|---|---|---|---|---|
| Values are prefetched for the whole batch | 9.9 | 15.5 | 43.8, 50.2 | |
| For 24 to 64 messages at a time | 9.9 | 14.0 | 41.3; 49.7 with 64 and 48.9 with 24 | Yes, 32 |
| The whole batch, with its locks, holds and transactions ([patch](../experiments/lock-prefetch.patch)) | 9.5 | 15.4 | 43.1 | No |
| Both | 9.4 | 13.2 | 42.3, 48.2 | No |

The patch gains 1 to 6% of the leader, which is about 1% of a loop and within the servers' noise, for 250 lines. Comparing keys by words instead of `Arrays.equals` gained
nothing (11.4 against 11.1 µs), and neither did the JVM's default inlining limits, in one separate run.

### What remains

In the benchmark, the value table takes about a third of the time, the lock table a fifth, and the cursor's passes 6%. No compiled method has over 7%. The roofline prototype needs 2.7 µs for
reads, commits and the leader's apply, so a factor of four or five remains, of which the busy machine explains an unknown part. The untried step is to put a key's lock into its entry of the value
table: one lookup would then serve the cache check, the lock, the read and the apply, which take up to six today.

## Checks

- **The flat table behaves exactly like the old one.** 60 fault seeds and 30 seeds of the deadlock oracle printed the same counts of all results, faults and meters
  before and after it.
- That comparison and the oracle found a bug, minutes after the change was merged: the detector compared two holds by identity, which fails for copies. Two upgrades of one
  transaction were then a cycle. `RepeatedUpgradeTest` scripts it.
- Seeds from 150,000 to 199,999 modulo 250,000 give locks an object, and make granted calls wait for 1 ms, with a probability of 2, 20 or 90% for each loop.
- At 12,000 payments a second on 200 wallets, temporary counters found 0.45 and 0.8 transactions with a wait per 100 payments, and 0.7 and 1.1 lock objects, in two periods of 10 s. While the
  cluster was catching up with its load there were about 2.3 waits. Higher rates were not counted.

## Wrong guesses

- **That objects were the cost.** Allocating from a thread's buffer is nearly free, and a young transaction's locks lay next to each other. A flat record saves
  the garbage, but is as likely to miss the CPU's cache in the next turn.
- **That separate runs on a busy machine could rank two builds.** They showed the flat table 15% faster. With both builds in one process, taking turns
  every 2,048 checkouts, it was 5% slower.
