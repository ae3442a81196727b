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

## Confirmation on a quorum would lose acknowledged credits

While a zone is down no counter gains stripes, and on 39 simulated servers that kept the busiest loop at 90% instead of 64%. Three
cheaper rules were examined by reading, and none was built.

| Rule | Why it fails |
|---|---|
| Confirm on a quorum | The bug above returns. A counter that had one stripe and gains a second also loses credits that today go to the first, and survive. |
| The same, only for a counter without confirmed stripes | This seemed free: its credits otherwise go to the home key, on the same two disks. But leases outlive those disks by 2 s, or 50 ms per server. Credits in that time are acknowledged and then lost, whereas today they fail. `stripe-credits-lost.py` checks exactly those. |
| The same, with shorter leases | The window only shrinks, and each renewal is a message to the home shard. |

A correct rule needs the listing to be recoverable from the stripes themselves:

1. A stripe stores its totals at each opening, with the listing's position in the home log. Today only the home value knows which earlier credits a listing has taken.
2. Each shard indexes its open stripes by home slot.
3. A resumed shard asks every other shard for the stripes that were opened after its surviving log's end. Until all have answered, it cannot know which of
   its keys are incomplete, so it serves no read, even while an unrelated shard is down.

The third step costs availability after every accepted loss, to gain throughput during a zone's outage. Idle counters keep their stripes, so only a counter that first
becomes hot during the outage is affected.
