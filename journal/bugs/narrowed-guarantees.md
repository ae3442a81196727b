# Statements of the 1.0.0 manual that contradict each other

Several fixes made the manual promise less. Each case was checked against two guarantees that come first: every error but `DUPLICATE` and
`OUTCOME_UNKNOWN` means "not committed", and a payment applies at most once.

## Restored

| Statement | Change |
|---|---|
| A transaction may have 100,000 keys and 9 MiB. | The range checks of [merged adds](merged-adds.md) count toward no limit. |
| No guarantee depends on a wall clock. | After a restart of all servers, they [wait for every shard's saved time](time-goes-back-after-restart.md). |
| A record's TTL need only outlast the caller's retries. | The [margin](../decisions/record-deadline.md) is now at most the last call's retry timeout and 5 minutes. No margin at all is impossible. |

## Impossible

| Statement | Proof |
|---|---|
| An idempotent call or `TXN.EXEC` gets `TXN_TIMEOUT` at its deadline, `ERR` for an interrupt, or a retryable code. | Cut the client or its server off from the record's shard. In one run another copy has committed, and in another there is none. The call receives the same messages in both, and must end by its deadline. Each of those codes is false in the first run. A reachable shard does not help while another copy may be on its way: only a stored refusal would stop that, and then the request could not be retried. Calls without a key keep their codes, and `getOwnCode()` has them for the others. |
| Any error ends a token's transaction. | A server that cannot reach the token's owner must answer in bounded time, and the owner [cannot know of that answer](unconfirmed-token-rollback.md). It can still commit, so any other code than `OUTCOME_UNKNOWN` could be false. |
| A record of disk format 1 confirms its request. | It has [the same bytes](format-1-records.md) as an application's value. `DUPLICATE` would confirm a payment that never ran, and running the request would repeat one that did. The directories and backups still open whole. |
| A group resumes when its own three servers are back, even if all others are down. | Of two groups that restart alone in turn, only wall clocks tell [which was first](time-goes-back-after-restart.md). It still holds if any server kept running, or if the missing servers form no shard's quorum. |
| A record's TTL needs no margin beyond the start of the caller's last copy. | That copy can arrive after the expiry, and then equals a new request. If servers added the margin, a record would expire later than the 125 ms that are promised. |
| A `TXN.EXEC` is safe to resend, with any TTL and delay. | A copy that the network holds on an open connection for longer than the TTL [equals a new request](../decisions/record-deadline.md). Without a TTL the promise holds. |
| `restore --time` takes any ISO-8601 time. | A clock that was set back shows a time twice, with different states. Restoring either can be wrong, so it is refused. A numeric timestamp is always exact. |
| `restore --time` converts every other ISO-8601 time exactly. | If two clocks disagree, either can be the right one, and the backup has the same bytes in both cases. A right clock is known only within a message delay. Within 100 ms of the cluster's time, that time is used, as in 1.0.0. |
| A departed replica's keys are compacted away at once, also on a full disk. | A table file can have both its keys and another replica's. Those must be written elsewhere before the file is deleted, which takes space. The compaction is repeated until it succeeds. |

## Not weaker

| Statement | Why the manual says more |
|---|---|
| `backup --continuous` saves every acknowledged commit for up to 5 s after SIGTERM. | It still does. Exit code 1 now reports that those 5 s did not suffice. |
| The feed delivers every commit whole, and its replay gives the store's state. | A TTL runs while its commit waits for a lock. A mirror that counted the client's TTL from the commit would keep a key that the store has expired. |
| `restore --time` gives the state after every commit up to that time. | It does, with `--allow-partial` if that state is half of another restore, which `backup` has always refused. |
