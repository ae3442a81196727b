# Paced recovery queries left keys locked for 15 s

**Found by** a model tester, within an hour of the [change](../decisions/bounded-backlog.md) that caused both. Neither was released. The simulated suite and 1,800 fault seeds had passed, because both only delay a recovery.

| Script | Symptom | Cause | Fix | Afterwards |
|---|---|---|---|---|
| collapse/failover-locks-hot-key | After one kill of the server that led and coordinated transfers to a hot key, the key stayed locked for 12 to 20 s. | A vote decided one member of a chain of dependents. The next member added its query, which removed the answered one. The answer then did not count as progress, so the chain advanced by one member a probe. | `VoteQueries` records an answer before its vote takes effect. | 1.1 s |
| collapse/wide-commit-waits-behind-others | A commit on over 16 healthy shards stayed in doubt for 15 s, behind 14 that included a shard without a majority. | The first participant never reported the outcome by itself, and a probe repeated one of the others' queries at a time. A queued prepare had the same gap. | A participant answers a query again when its transaction votes or ends. A probe repeats at least 16 queries, and a leader change all of them. | 0.7 s |

The repeated answer is computed as for a late copy of the query. A plain listener for the vote would be wrong for a queued prepare, whose withdrawal is published before its fence is durable.

**Cost.** One listener for each asking participant, and one more report.

**Tests.** `EarlyReleaseTest.longChainWithoutItsCoordinatorIsRecoveredAtOneRoundTripForEachMember` and `WideCommitTest.commitOfHealthyShardsIsRecoveredAlthoughManyOthersStayInDoubt`. Both fail without their fix.
