# A token for a key that had committed

A model tester got a token from `TXN.BEGIN IDEMPOTENCY` at a cut-off leader, although the key had committed under its successor. The token could not
commit, but the manual had promised `DUPLICATE`. At first only the manual changed, to save a quorum round.

**Cause.** A locking read is validated only at its transaction's end.

**Fix.** The lock request for the record asks the shard to confirm its leadership with a quorum before it answers. A separate snapshot read
would have counted as a second transaction in quotas and metrics, and no rollback could have ended it.

**Cost.** One round trip to a follower for each `TXN.BEGIN IDEMPOTENCY`, during which the transaction holds its first locks. Nothing is logged.

**Test.** `RespIdempotencyTest.cutOffLeaderGivesNoTokenForAKeyThatHasCommitted`.
