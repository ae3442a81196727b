# A customer who was told "declined" could still be charged

**Found by** a model tester who used the product as a new user: decline a payment, top the account up, repeat the key. `execute` and `TXN.EXEC` repeated the
decline. `runIdempotent` and `TXN.COMMIT` had stored nothing, and charged the customer. A delayed copy could do the same without any repeat by the caller.

**Cause.** The protocol was written three times, and only one copy had the step that stores a decline.

**Rule.** A call with an idempotency key reports only the outcome that the key holds.

A declined commit has lost its locks. So a second transaction locks the record, and stores the decline or returns the outcome of a copy that came between.
`IdempotentAttempt` does that for `execute`, `TXN.EXEC` and `TXN.COMMIT`, and replaces their separate code for reading, matching and writing the record.
`TXN.DECLINE` still holds the record's lock, and commits the record alone.

| Option for `runIdempotent` | Assessment |
|---|---|
| The server stores the decline of any commit that writes a record | Old clients would gain it too. But `restore` and mirrors of the feed also write records, which are not their own. |
| A new component of the commit names the record | Before `upgrade finalize` a server drops it, and the caller would hear a decline that is not stored. Declines that the client computes, such as `txn.decline`, would need a second path. |
| The call's next attempt stores the decline instead of running the function | Kept. One rule covers every source of `CONDITION_FAILED`, any server version, and a coordinator that fails between the two transactions. |
| Keep the record's lock through the declined commit | Saves a round trip, but a shard would need a vote that refuses and keeps locks, for a rare case. |

A `TXN.COMMIT` that finds another copy's commit at first got `DUPLICATE`. The ledger check rejected that code three times in 25 s, and so would a client that
expects it only from `TXN.BEGIN`. It is now `ABORTED`, and the retry gets `DUPLICATE`.

An exception of the function still stores nothing, because it may be a bug or an outage that a repeat should get past. `txn.decline(reason)` is the way to make it final.

**Cost.** A declined `TXN.COMMIT` takes two more rounds at the record's shard, and a declined `runIdempotent` two more round trips. Each decline writes one record.
A caller that retried a declined key after a top-up needs a new key. During a rolling upgrade, an old server stores no decline, and answers a stored one with
`IDEMPOTENCY_MISMATCH`, which charges nobody.

**Tests.** `RespIdempotencyTest`, `ClientOutcomeTest`, `RepeatLoad`, the rule `FINAL_DECLINE`, the settlement check, and `checks/bugs/outcomes/declined-payment-is-charged.py`.
