# A stale parent's snapshot or removal deleted a child's last copy

**Found by** a model tester, with three scripts in checks/bugs/recovery. In each, a shard resumed empty although an intact disk had its keys.

| Script | Cause |
|---|---|
| parent-snapshot-deletes-last-child-copy | A replica that had missed a split cleared all of its slots for a snapshot that had only the parent's. |
| parent-removal-deletes-last-child-copy | The parent's leader confirmed a removal, and the replica deleted the child's slots too. |
| old-tombstone-deletes-last-copy | An absent flag meant "confirmed", so a tombstone of release 1.0.0 confirmed every removal. |

**The rule.** Keys are deleted only on the evidence of the group that owns them: a snapshot that covers them, or a removal from a member that has a leader and stores them.

**Fix.** `Removed` lists the ranges that its sender stores, and an absent list confirms nothing. A replica that has more than a snapshot or a removal covers first applies
the rest of its log, and divides its state by the map. Each part becomes a *retained copy* of its owner: a replica without a state, whose keys and metadata stay in the store.
The ordinary snapshot or removal of that group then deletes it, under the same rule, so any number of missed generations works.

A retained copy adds nothing to a vote or a quorum. If no server has a state, `accept-loss` lists the newest one, and it becomes the group's state in a new loss epoch.
It may include entries that never committed, like any surviving log. Its log's splits and memberships are ignored for that reason, and undecided prepares that write a child's keys are aborted.
Release 1.0.0 reads the record as an interrupted snapshot, so a rollback works, and deletes the copy.

| Rejected | Reason |
|---|---|
| Refuse the snapshot until the child confirms | Release 1.0.0 cannot confirm, so an upgrade would stall. The parent would also lose its quorum whenever the child is down. |
| Keep only the stored keys | The store can be far behind the log. In the tests, the value is only in the log. |
| Commit the log locally, and use the ordinary fork | It would publish splits and memberships that may never have committed. |

**A mistake on the way.** The first version left a prepare with the child's keys in the parent's copy. A restored parent could have committed it into the child's range.

**A regression.** At first no removal by release 1.0.0 deleted anything. A model tester showed that an upgraded server then stayed unready after a move, and that its leftover parent blocked a drain
(upgraded-server-unready-after-move and unconfirmed-parent-blocks-drain). At cluster version 1, a replica now asks the member that reported its removal whether it has a state, which 1.0.0 answers.
That newer copy confirms the ranges that the map gives the group, once the map shows the removal.

## The time of a child's copy

A model tester suspected, and `RetainedSplitTest` showed, that `accept-loss` listed a time after a commit that the copy lacked. The log had a split that the replica had not applied,
and later commits of the parent, whose time every part got. That time also chooses among several copies. The record now keeps each skipped split with the time that the
state had then, and a part has the earliest one that affects its slots.

## Cluster version 1

Before `upgrade finalize`, a survivor could get no new voters, and could not discard a surviving child's slots: both need additions that release 1.0.0 refuses.
unfinalized-accept-loss-stays-down and seed 500007013696 showed a shard that stayed down. After the acceptance, such a survivor now turns its state into retained
copies. The second `accept-loss` restores it with the map's voters and slots, and the others get an ordinary snapshot. No member is left out of the poll, and the copy has every
entry of the accepted log. The child is not affected, because any state of it takes precedence over a retained copy.

A model tester noticed that a rollback between the two acceptances hid that copy: 1.0.0 took it for an interrupted snapshot, reported that no server had a copy,
and deleted it on acceptance. Its record now has a component that 1.0.0 must refuse, until the copy is restored or replaced. That server cannot be rolled back meanwhile.
Restoring it on the first acceptance would only shorten the window. A copy that was retained without a loss still allows a rollback, since 1.0.0 would never have kept it.

**Costs.** A replica that has missed a split replays its log and flushes the store before it takes the snapshot. At version 1 these losses need two acceptances.

**Limits.** A server that still runs 1.0.0 deletes its own copies as before. If one takes part in the recovery of a missed split, the shard can stay down until `upgrade finalize`.
A restored parent loses an undecided transaction that also wrote the child's keys.

**Tests.** `RetainedCopyTest` and `UnfinalizedLossTest`.
