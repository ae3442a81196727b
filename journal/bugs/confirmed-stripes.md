# Credits on stripes that the home key had lost

A model tester stopped one replica of a merchant's home shard while the counter became striped, destroyed the other two disks, and accepted the
loss. 140 payments that had committed on a healthy shard alone were debited but not credited. The behaviour had been a [design decision](../decisions/striped-counters.md).

**Cause.** The home value is the only list of the stripes, and the survivor lacked it. Reads omitted them, and the next striping zeroed them.

**Fix.** The leader leases a new stripe only after every member has the listing in its durable log. It logs that fact as `ConfirmStripes`, and a
merge revokes it. Without the log entry, a successor could not lease existing stripes while the old leader is down, which is when the load needs them.

| Rejected | Why |
|---|---|
| Keep a stripe's value when it is listed again | The balance would change at an arbitrary later time, and twice if the stripe's own shard had lost a merge. |
| Search the other shards after a loss | Stripes have no index. The shard could serve only after a full scan of every other, and not while one is down. |

**Remaining.** A home shard with no copy left, or with only an old copy of a disk, still loses the list, and so the whole counter.
No protocol can recover its value. Five credits on a stripe leave the same surviving disks whether or not a debit of 5 then committed on the home shard
alone (`StripeLossTest`). Restoring them would let that money be spent twice. The counter is absent, exactly as a plain key of that shard is.

**Cost.** A counter gains no usable stripes while a member of its home shard is down or catching up. Each change of stripes costs two small log entries.
It takes effect at `upgrade finalize`, when existing stripes are unused until their confirmation.

**Test.** `AcceptLossTest.creditsAvoidStripesThatAReplicaOfTheHomeKeyHasNotLogged`.
