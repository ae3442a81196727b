# A lost child that the parent's map lacks

**Found by** reading. An accepted loss can remove a split from the parent's log while only some servers' maps have the child. Scripted tests then showed two results.

| Result | Cause | Fix |
|---|---|---|
| The repeated split and a prepare waited for each other. | The parent refused prepares that need the child's vote only if its own map had the child. | After a loss, a shard refuses any prepare with a participant that its map lacks, and refreshes the map. |
| A server could never reach the child's slots. | Only its map had the child, and it was no member of the parent. | A server that sees a shard enter a new loss epoch sends its map to that shard's voters. |

**Cost.** On a shard that has accepted a loss, a transaction with the child of any later split can get a retryable `ABORTED` until the map has arrived.

**Lost messages.** At first the map was sent only once. It is now also sent to any server whose reply to a refresh still shows the resumed parent unsplit.

**Tests.** `AcceptLossTest.parentRefusesACommitWithALostChildThatItsMapLacks` and `lostSplitIsRepeatedIfOnlyTheMapOfANonMemberHasTheChild`.

## A child that nobody knows

A survivor can have the parent from a snapshot that follows a split, while no answering map or disk has the child. The parent then resumed without the child's slots, and nothing listed them.

**Fix.** The epoch records where the resumed parent ends. If no shard of the map starts there, the planner lists a substitute for the rest, which has no copy and so needs `--empty-shards`.
Its id is 1,000,000,000 plus its first slot. The planner cannot reserve an id, because the placement group may be down, and the real child's is unknown. The real child is quarantined by its slots if it returns.
Extending the parent instead would have hidden an empty range inside an ordinary loss.

**Test.** `AcceptLossTest.childThatNoMapOrDiskHasIsListedAfterItsParentAndResumesEmpty`.
