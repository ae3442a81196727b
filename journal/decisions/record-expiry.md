# An absolute expiry protects a request against any delay, without a clock

**Problem.** A `TXN.EXEC ... EX 5` that the network delayed for 6 s paid twice. [No protocol can prevent that](record-deadline.md) for a command
that carries no time: it equals a new request. Five mechanisms estimated a command's age instead, each added for one script, and the guarantee took a
paragraph that a model tester who tried the product as a new user called unreadable.

**Rule.** `EXAT`, `PXAT` and `withRecordExpiry` give every copy the same timestamp t.

1. A shard refuses a prepare once its timestamps have passed t.
2. The record expires only by a cutoff whose timestamp is above t.

A copy that finds no record therefore follows either no commit, or that cutoff in the shard's log. Timestamps rise along the log, through leader changes and
splits, so it is refused. A locking read that misses the record returns a timestamp above t too, and its coordinator then ends the attempt. A wrong clock only
refuses early or keeps the record longer.

A relative lifetime in a command that carries no time is at least an hour. That only moves the limit, which the guarantee now states.

## Making the second half true

Values expire in [shard time](shard-time.md), which counts elapsed time, while timestamps can jump or stand still. With a TTL of t minus the prepare's
timestamp, and all clocks set back by an hour, the record expired while the timestamps were still below t, and the repeat paid again.

| Option | Assessment |
|---|---|
| Store t in the value, as a second kind of expiry | Exact. It changes the stored format, the sweeper, locked keys, scans, `PTTL`, the feed and backups. |
| Never let a cutoff's timestamp minus its shard time fall | No new state. But a new leader's timestamps lead by up to 150 ms, and each leader change would add that to the cluster's time. |
| Hold the shard time back instead | The same 150 ms would add up in the lateness of every TTL. |
| A separate watermark of expired deadlines | Needs its own checkpoint, split and backup fields. |
| Each cutoff logs an offset, measured without that lead, that never falls; its timestamp is at least its shard time plus the offset | Kept. A record with the expiry time t minus the last logged offset needs a cutoff above t. Cutoffs are already checkpointed, copied and split, and the record is an ordinary value with a TTL. |

Only the last was built. The record lives 0.5 s beyond t, and longer by the cluster's lead over the wall clock, so that it also outlasts the Unix time.

The first version could still move the cluster's time. A replica's shard time runs from its own start, so one that had waited 30 s for a quorum was ahead of the
leader that set the offset. When it later led, it pushed the timestamps ahead by 29 s. A follower now adopts the leader's shard time whenever the offset rises, and
the offset rises only in steps of over 10 ms. This was found by rereading, and the first test for it passed by accident, because a replayed prepare had reset the clock.

**Restore.** A restored record has its remaining lifetime, and an expired one is absent. Both are safe only if the target's timestamps start above the backup's.
`restore` therefore waits until every shard has served a later snapshot, and raises the target's time if it lags by over 5 s. Refusing such a backup would make it
unrestorable. Lengthening the TTLs would miss the records that had already expired.

**A repeat with a later expiry** extends the record, in `TXN.EXEC`, `TXN.BEGIN` and `execute`. Making t part of the digest was rejected: a caller that computed
"now plus a day" for each copy would get `IDEMPOTENCY_MISMATCH` for a payment that has committed. The first version rewrote the record with the repeat's
expiry alone. An independent model tester sent an earlier expiry through a server whose wall clock was 2 h slow, which shortened the record and paid twice.
The rewrite now keeps at least the TTL that it has read.

## What it replaces, and what had to stay

Deleted: the 250 ms wait after an idle gap, the windows derived from the ages of 1.0.0 clients, the pause detection for Java connections, and the
round trip in which a `TXN.EXEC` with an expiry, or a lifetime of an hour or more, locked its record first. The plan was to delete two more. Both plans were wrong.

| Kept | Why |
|---|---|
| The dating of RESP input, in `resp.dating`, for lifetimes under an hour, and for all before `upgrade finalize` | An old server stores the record of a resend for its bare `EX`, while the first copy waits in a paused new server's socket. The minimum of an hour does not reach that record. Nor does it reach the record of a Java call with `withRecordTtl`: the first version dated nothing after the finalization, and an independent model tester paid twice with such a record of 6 s and an `EX 6` repeat that waited 7 s for a lock. A window from the command's reading would fix that case, but not a pause of the server, which 1.1.0 covered. A minimum of an hour for Java too would end records of 60 s. |
| The window of `execute` with `withRecordTtl`, and its estimate of the coordinator's time | A deadline from the client's wall clock would refuse every payment once the cluster's time is ahead by half a TTL, as after one restart with wrong clocks. And two calls have two deadlines, so they would be safe only while clocks agree, which [has failed before](../bugs/deadline-with-unsynchronized-clocks.md). The client sends such a call to the record's leader, so its first lock crosses no network. Clients of 1.1.0 need the same path. |

## Costs

- A request with an expiry and its prepares are about 15 bytes longer, and a cutoff about 13. No message is added at any cluster size, and such a `TXN.EXEC` saves two.
- `EX 60` now keeps 60 times as many records: at 150,000 payments a second, 540 million instead of 9 million. `EXAT` has no minimum.
- An expiry is judged in the cluster's time, which never goes back. After a start with clocks that were ahead, a nearer expiry is refused for good, also in a restored
  copy. `TIME` shows that time.

**Tests.** `RecordExpiryTest`, `ExecOutcomeTest`, `ClientOutcomeTest`, `PausedPaymentTest`, the `RepeatLoad` of the fault simulation, the rule `LATE_COPY`, and in
`checks/bugs/outcomes`: `delayed-exec-applies-twice`, `restore-repeats-expired-request` and `paused-upgraded-server-applies-twice`.
