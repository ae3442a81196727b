# The change feed keeps the audit exact when records expire

The published rates had no TLS, no `runIdempotent`, no expiry and no feed. A study with all four measured 59% of the plain
peak, so `payments-production` became a workload of its own.

## Unknown outcomes

The audit decided an unknown outcome by locking the payment's record after the run. With a TTL of 60 s, a missing record no
longer means that the payment did not commit.

| Option | Verdict |
|---|---|
| Resolve every second, in a thread (the study's generator) | Inconclusive once an outage or a backlog outlasts the TTL, which is when outcomes are unknown. |
| A longer TTL for the benchmark | Nothing would expire within five minutes, and expiry is the largest cost. |
| Two bits a payment, acknowledged and delivered | Exact, but it grows with the run, and lacks the amount of a settlement. |
| **Take the outcome from the feed** | Chosen. The feed's retention stops during an outage. |

The feed may deliver a commit before its client gives up, so a payment is registered when it starts, and removed when its
outcome is known. The map therefore holds only unfinished and unknown payments, both of which have limits. After the run, the
audit locks each unknown payment's record so that no attempt can still commit, waits for the feed to pass that time, and
books those that the feed delivered.

This does not let the feed audit itself. A wrong outcome from the feed makes the ledger differ from the stored balances.

All three servers were killed for 68 s at 2,000 payments a second. 35 outcomes were unknown, and the audit passed with
70,999 payments in both the ledger and the feed.

## What the consumer checks

Its memory must not grow with the payments, so it keeps no list of them.

- **Exactly the committed payments:** the count, and a sum of 64-bit hashes of record number and amount, equal the ledger's.
- **Whole transactions:** it replays each commit on a copy of the balances. The changes must sum to 0 and come with one record.
- **Order:** timestamps never fall, and lie between the previous resolved timestamp and the batch's own.
- **The result:** the copy equals the expected balances.

The store's own records are sampled from the last 50,000 payments, without those that could expire during the read.
`AuditTest` plants a lost, a repeated, a partial and a reordered commit, a missing TTL and a failed consumer, and four faults
of the store. The audit fails on each. Nothing checks that an expired record is really gone.

The consumer costs 5.1 µs a payment on one thread, and has a client of its own.

## Limits

- **One generator machine.** The consumer would have to see the unfinished payments of the others. At 1,000 servers it would
  also need the feed's partitions, and a replay that merges them by timestamp.
- The feed's lag is reported but is not part of the SLO. Beyond the retention of 60 s, the audit fails.

## Sustained rates

- **A new cluster for each trial.** On one cluster, a trial would inherit the records and the compaction debt of the previous
  ones, and the result would depend on the search's path.
- **A trial stops when a miss is certain,** which is when the slow or failed payments so far exceed the allowance of the
  whole minute, with six standard deviations on its count. Stopping at the first bad second would reject rates that meet the
  SLO, and waiting for the minute's end only builds a backlog.
- **Another build's servers start through its own `cluster start`.** Running its jar under this build's `init` and JVM
  options would measure a mixture, with this build's cluster version and defaults.
- A search tries no rate twice, because a trial takes six minutes. One disturbance can therefore lower its result, and a
  published rate needs three runs.
