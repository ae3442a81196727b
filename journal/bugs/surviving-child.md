# A child that survives its parent's accepted loss

[A cluster epoch](../decisions/cluster-epoch.md) has since replaced the mechanisms of this entry.

Simulator seeds found this. The first fix was reverted; [the second](#the-second-fix) builds on it.

## Problem

In seed 500007013696, two replicas of shard 2 waited for a snapshot for 120 s. The first guess was that the leader sent none.
The trace shows that it kept offering one, and that both refused it.

Server 5 had missed the split of shard 2, and the child had moved a replica from server 4 to server 1. After the loss of disks 3 and 4,
the parent resumed unsplit from server 5, and the child from server 1. Both claimed the child's keys, so a server that had one refused the other.
[accept-loss.md](../decisions/accept-loss.md#limits) listed this case as a limit. Its code is the same in `3c7f0d9`, before replication was restructured.

## Options

| Option | Verdict |
|---|---|
| Fork the child again in the new epoch | Replaces a working child by older data. |
| Fork it in the old epoch | Two different states would have one log position. |
| Discard the slots whenever the child has another voter | Deletes the last copy if that voter's disk is lost too. Tried: one test fails. |
| Let the placement leader decide from its reports | Only leaders report, and the parent's claims can deny the child a quorum. |
| **Discard the slots once a member of the child confirms that it has a state** | Chosen. |

The parent's leader sends `LostSplit` to the child's members. One with a state answers with a split whose child is `NO_CHILD`.
That split drains and commits like any other, and its checkpoint deletes the keys instead of creating a replica.

Without that answer alone, the seed fails as before, and so do four of the five cases of `SurvivingChildTest`. Without the deletion, one does.
Triggers draw from all message types, so the new type changes the fault schedules of existing seeds.

## Limits

- If the child has state on both of the parent's emptied servers first, the parent has no quorum to commit the split. It stays down until
  one of those child replicas moves away; a test does that. Clearing a child replica automatically would reduce the copies of intact data, and was not built.
- If the child's new voter has lost its disk too, the parent keeps its copy, and the child stays down unless the parent moves to the child's voters.

## Why it was reverted

A review reproduced the deletion of a last copy. The child moves off the server that missed the split, and then loses all three disks.
It reports that no server has a copy, because it asks only its members, and the operator lets it resume empty. That empty child answers
`LostSplit`, and the parent deletes its keys. By reading, a parent whose map lacks a higher child could also discard that child's slots.

A stopped shard is better than deleted data, so seed 500007013696 fails again. A complete fix must first make `TotalLoss` ask every
server for a parent's copy, and discard only the slots that the confirming child has.

## The second fix

`CopySearch` now [asks every server](last-copy.md), so a child is not listed while a running parent has its keys. `LostSplitResolver` polls the child's members. The parent
discards the slots only if a member's state reaches the parent's last slot. It forks the child again only if every member has answered without a state.

Seed 500007070492 of `3923dc48` was the first limit above: the child repaired one emptied server and moved to the other, before the parent resumed.
Both refused the parent's snapshot. They now report that to the survivor, which makes itself the only voter and them learners. It commits the split alone,
and refuses transactions until it has promoted one of them, so no new commit rests on one disk. A server that has reported does not vote on the old log,
so the old membership elects nobody.

| Rejected | Reason |
|---|---|
| Only list the parent before the child | A child with one lost disk needs no acceptance. |
| Clear a replica of the child | It may be one of only two copies. |

**Cost.** Both need cluster version 2; [retained-copies.md](retained-copies.md#cluster-version-1) covers version 1. A parent with four voters whose quorum the child occupies still needs a `drain` of one of those servers; `status` names them.

**Tests.** `SurvivingChildTest`.

## A trigger for a server without a process

In seed 7612585 a trigger fired on a message to a server that had joined the map but had not started. The fallback to the sender
used a lookup that throws. The fix draws the same random numbers, and the seed passed with it alone.
