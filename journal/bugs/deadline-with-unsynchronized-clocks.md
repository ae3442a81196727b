# A payment applied twice if the servers' times differed by seconds

**Found by** the simulator: seeds 300031010004 and 300031011197, of 2,900 with repeated payments. Both run without clock synchronization. Real servers
differ as much after a cut-off zone has restarted with other wall clocks. It was not reproduced on processes.

**Cause.** A [deadline](../decisions/record-deadline.md) was a timestamp of one server, which a shard compared with its own clock, while the record expires by elapsed time.
That needs two things that timestamps do not give.

| Assumption | How it failed |
|---|---|
| Clocks differ by less than 0.5 s | In the second seed, a retry waited at a paused coordinator, and was prepared 1 s after the call's deadline. |
| Timestamps advance with elapsed time | A hybrid clock that is ahead of its physical time stands still. In the first seed, timestamps rose by 0.1 s in 8 s, and the deadlines of two copies were 7 and 16 s ahead of them. |

**Fix.** Only the clock that a deadline came from may judge it, and it does so while the record is locked. `runIdempotent` and `TXN.BEGIN IDEMPOTENCY` already kept that rule.

- An `Execute` with a deadline locks its record first. The coordinator checks the deadline when that read returns, and commits under the same lock. No other copy
  can store a record in between, so a late prepare is harmless. This also holds with shards of 1.0.0.
- A client's deadline comes from a ping on the same connection. That connection's clock now rises by at least the elapsed time.
- Shards still check the deadline. The monotonic clock of a suspended machine stands still, and only another server notices that.
- A 1.0.0 client carries only an age from server to server. If that age is ahead of a coordinator's clock, the record lives that much longer. Each later attempt
  observes the timestamp of the record's shard with its lock. This still needs that shard's timestamps to advance, which they do from 100 ms after a jump.

| Rejected | Why |
|---|---|
| Advance a shard's timestamps with its expiry time | A prepare that is 6 s late, from a coordinator that is 6 s ahead, equals one that is on time. |
| A deadline from a cached timestamp of the record's shard | A restart of that shard's servers can omit the downtime. The reading would have to name its process, in new fields of every vote and prepare. |
| One round trip as before if the TTL is long | It only raises the difference that is needed. |
| A connection clock that never jumps | The shards' check would then miss a request that waited in a suspended machine's socket. |

## Related finds

| Lead, from a model tester unless noted | Result |
|---|---|
| After a jump of the cluster's time, a Java connection's estimate is too low for up to 10 s | Reproduced: `execute` got `OUTCOME_UNKNOWN`. A refusal for the deadline now makes the connection ping first. |
| From reading: a record's remaining TTL counted from the arrival of the shard's reply | Reproduced: after a reply delayed by 0.9 s, a record that an earlier attempt could outlive was reported. It now counts from at most 100 ms after the request. |
| `ExecuteCall.reportFailure` does not check that the record outlives earlier attempts | No bug. It reads the record only after its own `TXN_TIMEOUT`, which `RetryPolicy` reports only if no attempt can still commit. |

**Cost.** A `TXN.EXEC` or `execute` with a record TTL takes one more round trip from its coordinator to the record's leader, and no further log entry. It holds the record's
lock while it waits for other keys, so load control treats it like `runIdempotent`. A repeat saves a declined prepare. Without a TTL nothing changes.

**Tests.** `DeadlineSkewTest`, `ImplicitWindowTest.delayedAttemptWithTheAgeOfAServerThatIsAheadDoesNotApplyAgain` and
`ClientOutcomeTest.executesCommitAfterJumpsOfTheClustersTime` fail without the fixes.
