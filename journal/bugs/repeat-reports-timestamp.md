# A repeat reported a commit timestamp that was not the payment's (part of KB198)

**Found by** two model testers: `transactions/repeat-reports-commit-timestamp` and its namesake in `history`.

**Cause.** A repeat with a later expiry extends the record in a commit of its own. If the stored outcome was a plain success, the coordinator passed on that commit's reply, with its timestamp.

**Fix.** A commit that only validates or extends the record always reports the stored outcome. The exception for a plain success is deleted. It costs nothing.

**Test.** `RecordExpiryTest.repeatThatExtendsTheRecordReportsNoCommitTimestamp`.

## The rest of KB198 is open

- *A decline names a later add.* Adds to one key travel as one sum, and only the counter's value tells which failed first. Omitting the index would also drop it where it is right today. The shard's decline must carry the value.
  A second look found no way without that: a striped counter declines without knowing its value, and sending the adds unmerged changes what a shard locks and decides.
  `OpenRespBugsTest.declineNamesALaterAddToTheSameKey` shows it.
- *Idle shards expire late.* A cutoff cannot be logged for a past timestamp, so the leader must wake before the expiry. Keeping every shard with a due key active would hold thousands awake until their sweeps.
