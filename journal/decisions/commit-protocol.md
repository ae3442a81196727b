# The commit protocol

## Problem

A payment touches about three shards in three zones. Locks are held until the outcome is known, so
each replication round in the commit is paid in latency and in throughput on contended keys.

| Option | Rounds before the reply | Log records, 3 shards | Verdict |
|---|---|---|---|
| Two-phase commit with a logged decision | 2 | 7 | Doubles lock hold time. |
| A transaction record written in parallel with the prepares | 1 | 8 | One more participant to recover through. |
| Committed exactly when every prepare is durable | 1 | 3, and 3 outcomes that ride along | Chosen. |

These are counts, not measurements. Only the last was built.

## Where the implementation departs from the starting design

### Outcomes are forgotten by timestamp floors, not by coordinator watermarks

The starting design kept a replicated watermark per coordinator incarnation. Working it through showed
three costs:

- The coordinator needs an acknowledgement that each outcome is logged: 3 more messages on about 22.
- One transaction in doubt on a shard without quorum stops that coordinator's watermark, so every
  healthy shard retains all of its later outcomes for as long as the outage lasts.
- Dead incarnations need a retirement protocol across all shards.

Instead each commit has a start timestamp from its coordinator's hybrid clock, and each shard has a
replicated floor below which it accepts no new prepare. Every 20 s, or every 4 s under heavy load, a
leader asks the shards that it shares commits with to raise their floors and to list what they still
have in doubt below them. Everything else below is forgotten. That is 2 messages per pair of shards
per round and none per transaction. Clocks affect only how long outcomes stay.

Wrong turns on paper:

- "Forget everything below T except with these shards" alone is unsafe: a commit that recovery decides
  after the round would be dropped. So a shard also asks itself, and its own list becomes exceptions.
- Reporting only the oldest unresolved timestamp lets one stuck three-party transaction block a healthy
  pair of shards. Hence the list.
- "Forgotten" means "aborted" only to a participant that has really not logged an outcome. A deposed
  leader may think so wrongly, so this one abort takes effect through the log, never ahead of it.
- A prepare may wait for a lock for longer than the floor's age. The leader that queued it may still
  log it, and lists it as unresolved meanwhile.

### The leader applies an outcome ahead of its log record

The starting design kept such writes in an overlay, away from RocksDB and snapshots. An outcome is a
fact once the votes are durable, so it may be stored early as long as applying the record later is a
no-op and some leader is sure to log it. The transaction therefore stays listed as prepared with its
outcome, in checkpoints too, and a new leader logs those first. No read passes through an overlay.

### Locks are named by a token, not by the term

Locks can be lost within one term: when the coordinator is silent, or when a leadership transfer starts
and then fails. Each transaction's state on a leader has a token that is never reused, and the
prepare must present it.

### A lock timeout is enforced at the shard

Only the shard knows that a request is queued. A coordinator that timed it would report a slow
network as `LOCK_TIMEOUT`.

### Idempotent attempts time out sooner

A coordinator that is cut off cannot tell that from a slow participant, and kept its commits for 10 s.
A client that may retry gains nothing from that wait. Its attempt now fails once a call has been unanswered
for 1 s and the shard is silent; a lock wait is reported every 250 ms and does not count.

## Bugs found

- **A transaction without writes did not order later writers** (found in review). R reads x on shard
  A, written at a high timestamp, and y on shard B, whose clock is behind. The next writer of y could
  commit below x's timestamp, and a snapshot between the two saw them in the wrong order. Grants now
  carry the shard's clock, and the lock confirmation carries the maximum back.
- **Followers retained outcomes for ever** (simulator, 0.8% of seeds, first seed 78). The record listed
  the shards that had reported. Each replica groups outcomes by its own checkpoints, so a follower's group
  could include a shard that the leader had stopped asking. The record now lists the shards that did not report.
- **A lost cancellation was never resent** (deadlock oracle). Each report that the prepare was still queued
  postponed the resend, so a victim kept its locks until the lock timeout. That report now triggers the resend.
- **A fence from a fast clock stayed until the shard's clock caught up** (simulator, 3 of 5,000 seeds: 2333,
  4286, 4972). Only the floor removes a fence, and a refused prepare did not move the clock that the floor
  follows. Applying a fence now does.
- **A leadership transfer or split expired keys up to 1 s early** (check on real processes). The new leader's
  clock starts at the snapshot ceiling, which led the wall clock by 1 s. It now leads by 150 ms. A shard that
  serves snapshot reads logs a ceiling every 75 ms, and reads can wait for it if replication takes longer.
