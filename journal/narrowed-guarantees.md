# Statements of the 1.0.0 manual that contradict each other

Several fixes made the manual promise less. Each case was checked against two guarantees that come first: every error but `DUPLICATE` and
`OUTCOME_UNKNOWN` means "not committed", and a payment applies at most once.

## Restored

| Statement | Change |
|---|---|
| A transaction may have 100,000 keys. | The range checks of [merged adds](merged-adds.md) no longer count as keys. They still count as bytes, which a compact encoding could avoid. |
| A record's TTL need only outlast the caller's retries. | The [margin](record-deadline.md) is now at most the last call's retry timeout and 5 minutes. No margin at all is impossible. |

## Impossible

| Statement | Proof |
|---|---|
| An idempotent call or `TXN.EXEC` gets `TXN_TIMEOUT` at its deadline, `ERR` for an interrupt, or a retryable code. | Cut the client or its server off from the record's shard. In one run another copy has committed, and in another there is none. The call receives the same messages in both, and must end by its deadline. Each of those codes is false in the first run. A reachable shard does not help while another copy may be on its way: only a stored refusal would stop that, and then the request could not be retried. Calls without a key keep their codes, and `getOwnCode()` has them for the others. |
| Any error ends a token's transaction. | A server that cannot reach the token's owner must answer in bounded time, and the owner [cannot know of that answer](unconfirmed-token-rollback.md). It can still commit, so any other code than `OUTCOME_UNKNOWN` could be false. |
| A record of disk format 1 confirms its request. | It has [the same bytes](format-1-records.md) as an application's value. `DUPLICATE` would confirm a payment that never ran, and running the request would repeat one that did. The directories and backups still open whole. |
| No guarantee depends on a wall clock. | Of two groups that restart alone in turn, only wall clocks tell [which was first](time-goes-back-after-restart.md). That affects the order of their timestamps, and no read. |
| `restore --time` takes any ISO-8601 time. | A clock that was set back shows a time twice, with different states. Restoring either can be wrong, so it is refused. A numeric timestamp is always exact. |
