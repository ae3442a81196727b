# Striped counters

## Problem

A checkout had three participants: the customer's, the merchant's and the fee account's shard. On 400 servers a payment
took 11 messages, and the top merchant's loop was near saturation at 150,000/s whatever the cluster's size.

## Design

The scaling study proposed stripes as hidden keys that ordinary transactions create and merge. That was kept. Four parts
were changed, each to remove state.

| Study | Built | Why |
|---|---|---|
| The layout is a hidden key beside the home key | The home value has the kind `STRIPED` and holds the count | A plain key needs no second lookup, and every read gets the layout with the value. |
| The layout lists slots, one per shard | Stripe i is at the home slot plus i bit-reversed | The layout is one number, needs no shard map, survives splits, and grows by any step. It costs up to twice as many stripes as shards. |
| A reserved key space | The same bytes in another slot | No client key hashes there, so the store's key layout is unchanged. |
| Placement distributes hints | The home leader broadcasts, and answers a sample of its adds | No dependency on the placement group. |
| Only keys without reads get a stripe on every shard | One cost rule: adds per read against the shard count, and stripe reads a second | On small clusters it also stripes merchants, whose checkouts then have one participant. On 1,600 shards it selects the study's keys. |

A shard keeps an index of its striped keys. It lets a blind put be refused without a read of the value, lets a scan find
stripes when it pins, and tells a new leader what to review.

A write that the shard refuses ends the attempt with `ABORTED`. A transparent retry is impossible, because the other
participants have already logged the list of participants.

## Planted bugs

Each was planted alone, and `StripedCounterTest` was run.

| Bug | Test that failed |
|---|---|
| A negative add goes to a stripe | `negativeAddStaysAtHomeSoNoDebitCrossesItsFloor` |
| An add is accepted on a missing stripe | `addThatWaitsForMergeDoesNotRecreateItsStripe` |
| A debit is declined from the home value | `debitIsNotDeclinedFromTheHomeValue` |
| A put does not lock the stripes | `putWithoutHintReplacesTheStripesToo` |
| A shard without writes skips its token check | `settlementFailsAfterStripeLostItsLock` |
| The home shard alone chooses a read's or a scan's timestamp | `readAndScanIncludeAddAcknowledgedByShardWithFastClock`, for each |
| A scan uses the latest layout | `snapshotReadsTheStripesOfItsOwnTimestamp` |
| Stripes have no upper bound | `fullStripeRefusesFurtherAdds` |

Half of the fault simulation's seeds restripe at random and send wrong hints. The first 1,200 seeds had 200,315 restripes.

## Recovery of a wide transaction

Every participant asked every other, so recovery was quadratic. Now the first participant asks all, and the others ask it.

| Participants | Scheme | Queries | Time after the coordinator's loss, simulated |
|---|---|---|---|
| 128 | All ask all | 65,024 | 1,350 ms |
| 128 | The first asks all | 1,100 | 2,150 ms |
| 1,601 | The first asks all | 13,864 | 2,100 ms |

The slower scheme is used only above 16 participants.

## A restripe in doubt

The first version failed `SplitUnderLoadTest`: with decisions withheld, the planner striped a counter, the restripe stayed in
doubt, and its exclusive lock timed out every add. Adds in doubt had blocked nothing. The same would have happened once a
second to any hot counter while one shard lacked a quorum. The planner now pauses while its shard has a transaction in doubt,
and a restripe first reads its stripes without locks, which needs every participant's quorum.

Seeds 2170, 2173 and 2687 then failed the leak check: the planner asked for ever to stripe keys that were missing or too
large. It now forgets a counter's usage after three requests without effect.

## The restripe's age

A restripe first had the youngest possible age, to be the victim of any cycle. The scheduler lets older adds pass a younger
waiter, so on 48 real servers it starved on exactly the hottest keys: the fee accounts were striped only when the load fell.
The simulated tests had one add at a time, and missed it. It now has an ordinary age.

## Too late on 400 servers

The first 400-server run collapsed, with one restripe in 140 s. Three guesses were wrong together.

| Guess | What happened | Now |
|---|---|---|
| 2,000 adds/s is early enough | From 400 coordinators each add is a packet, and that rate already made a loop 80% busy. The 48-server runs had striped during their ramp. | 250 adds/s a stripe |
| A restripe should give up its lock wait after 500 ms | The saturated leader had 1,500 to 2,600 add holders. Seven of seven restripes timed out, each after delaying the adds. | 5 s, and it bypasses admission |
| No restripe while the shard has a transaction in doubt | The overload itself left transactions in doubt, so the planner never resumed. | Only the optional stripes wait |

The batching relays, which had carried such counters before, had been deleted before a fleet run confirmed the stripes.

A simulated cold start at 150,000/s still did not recover (p99 6.4 s in its ninth second): all 64 fee accounts took their
exclusive locks in the same second, each behind adds that waited for the top merchant. With the hottest counters first, and the
others at random, one seed recovered after 5 s and another had not after 9 s. A queued repeat of a running restripe also
locked each hot counter twice, and is now ignored.

## Settlements on 400 servers

The rerun striped 58 merchants, and committed 150,000/s, but with a p99 of 4 to 10 s. Settlements of striped merchants were up to
17 s old and blocked thousands. The probable cause is cycles between settlements that each held some stripes, through checkouts
to two merchants, while the detector sampled transactions with many holds and waits and dropped 2 million shortcuts.

| Option | Verdict |
|---|---|
| Lock the stripes in one order | 31 round trips while adds are blocked, and payments take theirs in no order |
| Rely on the detector | Fixed too, but it reports a `DEADLOCK` that a plain key would not have had |
| **Give up the stripes after 250 ms, more in each retry** | Chosen. It bounds the blocking whatever the cause. |
| Stripe fewer merchants | Also done: 500 adds/s a stripe |

## Never slower than a plain key

With many refunds, six servers had a p99 of 10 s with stripes and 30 ms without. On 400 servers, idle time had merged the stripes, and the load
then prevented new ones.

| Change | Replaces | Why |
|---|---|---|
| `AddStripes` takes an add lock on the home key | The exclusive restripe, the start probability and the pause while a transaction is in doubt | Listing more stripes commutes with adds. While it is undecided the key counts as striped, or a debit could be declined from the home value. |
| A token bucket of reads, which adds fill | Counts over a 60 s window | Idle time changes nothing, and five reads in a row merge the counter whatever came before. |
| The home value is funded with adds | A lock on all stripes for each uncovered debit, for 5 s | Debiting a stripe directly would need a lower bound on the home value, which a debit without a floor can break. |
| Hints are leases, and a shard waits one lease after an accepted loss | Hints without an end | 10 of 200 simulated losses had a wrong sum; now none. |

Stripes that a lost home value no longer lists are zeroed when it lists them again. Keeping their values would change a balance at an arbitrary
later time, after the operator has reconciled it, and would count a stripe twice if the loss had undone its deletion.

`bin/simulate counters` compares random mixes with striping disabled. The old policy was 8 to 1,500 times slower in 5 of 16.

| Policy | Mixes above 1.25 times |
|---|---|
| A rate of 2,000/s on 10 servers needs stripes, down to 10 adds a read | 6 of 100, up to 473 times |
| That takes 20 servers and at most 3 locks a second; a merge has the oldest age and bypasses admission | 0 of 100 |

The second row's changes were made together, after seeing those 100 mixes. They have at most 12 servers, so none exercises the rule for a
saturating rate. Of the first 50, only 15 were ever striped.

On 48 real servers, an idle merchant that got 20,000 checkouts a second had p99 142 and 178 ms in its first two seconds at one generator, and about
120 ms afterwards. No payment failed. The moment of its first stripe was not recorded.

## A locking read that releases its stripes

A blocked locking read releases its other stripes and repeats, which restores the test's 350 ms limit. The first version,
[stripe-release.patch](../experiments/stripe-release.patch), did so after a fixed 200 ms. **It was rejected, because it slows payments in and after a spike.**

The table has the [30-merchant command](withdrawal-trigger.md#method) on `2294d84`. Cells are the p99 of seeds 1, 2 and 3, in seconds. The last three
rows have the patch too, and change one constant of `ReaderWindow`. Every audit passed.

| Build | Before | Spike | Next 5 s | Last 8 s | Settlements that ended in the last 8 s |
|---|---|---|---|---|---|
| **Without the release** | 1.1, 0.6, 0.6 | 2.4, 2.8, 2.1 | 1.3, 1.2, 1.3 | 1.0, 1.2, 0.9 | 14, 15, 14 |
| With it | 1.3, 0.8, 1.0 | 4.8, 3.2, 3.9 | 1.7, 1.6, 1.5 | 1.7, 1.2, 1.7 | 17, 16, 15 |
| One more reader for 6 waiters, not 32 | 1.3, 0.8, 1.0 | 10.1, 6.0, 7.5 | 4.4, 2.7, 2.2 | 2.0, 1.7, 2.9 | 17, 15, 15 |
| One more for 2 | 0.9, 0.8, 0.8 | 15.3, 11.6, 13.6 | 8.4, 6.7, 9.0 | 3.5, 3.2, 4.5 | 17, 14, 15 |
| Open factor 1, not 3 | 1.0, 1.1, 0.8 | 5.2, 4.6, 5.5 | 2.9, 2.2, 2.9 | 2.2, 2.4, 2.1 | 16, 16, 17 |

A trace showed that the slowest stripe's grant ordinarily takes 200 to 600 ms on these links, so the timeout expired in ordinary waits.

**Kept: 200 ms plus eight times the round's median time to a grant.** In those three seeds, and in one on [nine servers](settlements.md#method),
every reported percentile and count equals that without the release. No other factor was tried. The cost is that on slow links a
credit waits longer than 350 ms behind a stalled stripe: about 700 ms with round trips of 60 ms. The ordinary `Release` replaces the patch's new message,
so the peer protocol is unchanged. The lock token makes a late copy fail the commit.

**Wrong guess: the windows starve the settlements.** Giving readers more of a counter's time slowed payments and left the settlements' p99 as it was.
The spike offers a merchant more settlements than any of these variants serves; see [settlements.md](settlements.md).
