# Declines, conditions and one-request transactions

## Problem

A repeat of an acknowledged payment, 0.7 s after its leader was cut off, got `CONDITION_FAILED` 18 times in 18. The
deposed leader answered the read of the record with nil. The debit then failed its floor on another shard, and the
coordinator reported the first refusal without waiting for the deposed leader's vote.

## The missing rule

A decline is an answer, so it needs the same validation as a commit. The refusing shard's own state was already
validated, because its refusal is a log record. The other shards' reads were not.

| Option | Cost | Verdict |
|---|---|---|
| A `ConfirmLocks` round after the refusal | One more round trip, and a race with the prepares that are in flight | Rejected |
| Wait for the votes of the shards that served reads | No message. The decline waits for the slowest of those votes. | Chosen |
| Wait for every vote | A shard without reads proves nothing, and its prepare may be queued | Rejected |

A vote `Prepared` proves that the lock token was unchanged, and the locks stay until the decision. Any other refusal
replaces the decline, and is retryable. A shard whose transaction has read an undecided write refuses with `ABORTED`,
because its refusal does not wait for that writer.

## Conditions

A condition travels in the prepare, takes a shared lock (exclusive if the key is also written), and is logged as a read
key. An add that a later put replaces used to need an extra read by the client; it is now a condition too.

## `execute` and `TXN.EXEC`

The coordinator folds the operations, adds "the idempotency key is absent" and the record, and commits in one round.
Locking and reading the record first would double the hops of every payment to speed up the rare repeat. After any
failed condition a second transaction locks the key, and returns the stored outcome or stores the decline. A decline
that lost a race with a concurrent repeat therefore becomes that repeat's `OK`.

The digest is the first 16 bytes of SHA-256 over the encoded operations, computed by the coordinator, so Java and RESP
agree.

## Abandoned commits

A commit used to run to its end after its connection closed, so a client that timed out and resent applied it twice. A
close, a rollback and the deadline now all use the cancellation that deadlock victims already had.
