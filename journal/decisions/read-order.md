# Every reported read orders later writes

## Problem

A design review reproduced two histories that no serial order explains. D reads x, W1 empties y on a shard whose clock
leads, and D's debit of y is declined. W2 then writes x with a timestamp below W1's, and a snapshot has W2 without W1. In
the second, D commits without writes and releases the last lock of a splitting shard, whose child starts without D's ceiling.

The missing rule: a reply that reports a read needs a timestamp, like a commit. Locks ordered D among locking transactions,
but snapshots order by timestamps alone.

## The paths

| Path | Finding |
|---|---|
| A decline after reads on another shard | Wrong, as reviewed. |
| A floor that escrow refuses | Wrong. The shard saw the prepare's start timestamp only when it applied the fence, so a credit in between could precede the decline's reads. |
| Two shards that both decline | Wrong if the later decline is reported: the other shard has already released its locks. |
| A decline after a direct lock or an undecided read | Wrong. The coordinator's clock had not passed the write that was read. |
| A commit without writes | Right, except across a split. |
| `DUPLICATE`, a mismatch, a plain command that writes nothing, a condition on a striped counter | Read in the source: each ends in a commit without writes or is a snapshot read. |
| The stored decline of `execute` | The coordinator now observes the decline's timestamp, so the record follows it. |

## Options

Only the kept options were built.

| Option | Assessment |
|---|---|
| A timestamp in the abort's `Decide` | It is sent once and unconfirmed, and recovery releases the locks without it. |
| Serialize every decline at its start timestamp, and abort if the key changed since | A hot account at its floor would never get an answer. |
| The decline has a logged timestamp, and read shards that prepared earlier confirm it | Kept. It reuses `ConfirmLocks`. A decline without reads elsewhere takes no further round. |
| Store the timestamp in the fence | A new stored format, for a lost reply. A repeated decline is `UNAVAILABLE` instead. |
| Learn the clocks of direct locks before the prepares | One more round for every payment with an add, which is what direct locks save. |
| Grant a direct lock only on a value older than the attempt | Kept. It replaces the round that a commit without writes took after any direct lock. Its effect on the share of direct grants is not measured. |

In `ReadOrderTest`, removing the confirmation round fails three cases, the early observation of the start timestamp one, and
the split's ceiling one. Two cases first passed on the old code: location messages and the fence had spread the clock.

## An expired key returned

A cutoff exempted a locked *key*. The holder's own write, with a shorter TTL and a commit timestamp before the cutoff, had
expired under an earlier cutoff and was exempt under this one.

| Option | Assessment |
|---|---|
| Exempt the key from the earliest expiry time of its old and new value | No new format, but the new value expires late by the whole delay of the decision. |
| Derive from earlier cutoffs what had expired | A checkpoint keeps only the last cutoff. |
| Exempt the key and expiry time | Kept. It needs shard format 3; a cutoff of format 2 exempts every value of its keys, as it did. |

## A second scan failed on a striped counter

Pins served a later scan, but its counters were summed from the version caches. They are now read from the pins if every
slot has one. A scan of one hash tag pins one slot, and its counters' stripes are elsewhere.

| Option for one hash tag | Assessment |
|---|---|
| Pin every shard, or sum the tag's counters at once | A scan of a merchant's last payments would visit every shard, and fail with any. |
| Sum them in a separate transaction after 100 ms | Kept. Short transactions pay nothing, and a failure affects only a later scan of such a counter. |

A later scan of slots that no earlier scan covered still needs the version cache for its first page.

## The fault simulation

The history checker orders declines, but its random transactions had not produced either sequence. `TimestampLoad` repeats
both on fresh keys. Its first version drew every coordinator at random, which spread the leading clock, and caught the
missing confirmation in 1 of 66 seeds. It now connects to each key's leader.

| Code | Failing seeds from 750,000 |
|---|---|
| Without the confirmation round and the coordinator's observation | 20 of 100 |
| With the exemption by key | 56 of 100 |
| As fixed | 0 of 600, with 7,849 checks of read order and 9,614 of a shortened TTL |

The simulation does not check the second scan, because under faults `UNAVAILABLE` is a valid reply. `LateScanTest` does.
