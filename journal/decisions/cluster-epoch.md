# One cluster epoch and a pure planner replace the accept-loss protocol among replicas

## Problem

`accept-loss` was a protocol among recovering replicas, and each bug had added a rule to it. Two failures remained.

- Two voters that no answering server knew of could get the new term, and then replace the accepted log ([forgotten-voters.md](../bugs/forgotten-voters.md), "What remains").
- A second loss could start the same loss epoch again, so that a counter's taken sum hid new credits.

It also listed nothing while any two servers were down, which is usual at 400 servers, and it passed through a sole voter when a child occupied the other two.

All of these come from messages between two histories of one group. **The rule: no message passes between a lost log and an accepted one.**

## Design

| Part | Job |
|---|---|
| `Inventory` | Each server reports its replicas to the command. |
| `LossPlanner` | A pure function chooses the groups, each one's best copy, its voters and the epoch's number. |
| `ClusterEpoch` | A number, a random id and the resumed groups. It is part of the map, so it is saved, and reaches joining servers and clients. |
| `Loop.setEpochId` | A loop receives only messages of its own epoch. It switches after it has quarantined its lost logs. |
| `PlanExecutor`, `LossResumer` | The source restores its copy with the map's voters. The other voters get a snapshot. |

Every replica of a resumed group becomes a [retained copy](../bugs/retained-copies.md), the source's too. That mechanism already applied a log and divided a state by the map,
so one path covers a stale survivor, a former member and a missed split.

**Why an epoch's number cannot repeat.** It exceeds that of every answering server. A server that has used the same number with another id is refused, in both directions. A counter's
sums for an epoch exist only on servers that were in it, so they never meet another epoch's credits.

**Why a resumption is not stored.** A voter may ignore the lost quorum only because it has never voted or acknowledged in the new epoch. That holds for the process that gave the inventory.
A stored plan would let two disks that are lost again resume silently (`secondLossOfTheResumedVotersStopsTheShardAgain`). After a restart, the group is listed again, and its copies are intact.

## What it replaces

`CopySearch`, `TotalLoss`, `VoterReplacer`, `LostSplitResolver`, `PossibleLosses`, the six rules of forgotten-voters.md, the served slots in a shard's log, the stored listing of
[grown-loss.md](../bugs/grown-loss.md), the maps sent to resumed shards, and six peer messages. The comparisons of tombstones and logs by epoch remain, because a directory of 1.1.0 can have
raised terms without a cluster epoch. So does `Splitter`'s refusal of slots that the map gives to a child.

## Options that were not built

| Option | Why not |
|---|---|
| The epoch in the connection's handshake | Connections carry both directions without a reply, loops share them, and messages wait in four queues. A change would also close all 500,000 connections of 1,000 servers. A marker in the stream needs neither. |
| The epoch in every message | The codec has no recursive types, and the transport orders and drops by message type. |
| Compare terms only | `Removed`, `Fenced`, `MembershipCheck`, empty replicas and all shard calls have none. That is how the six rules arose. |
| Keep the survivor's log, and append a membership | It needs a second path for missed splits, and one in which a sole voter commits the split. |
| Delete the other replicas at once | If the source fails during the first snapshot, they are the last copies (`olderCopyRemainsUntilTheResumedShardHasALeader`). |
| A server collects the inventories | It needs timeouts and messages that 1.1.0 refuses, so a running old server would look stopped. |
| Merge independent epochs by a fixed winner | It would discard acknowledged commits without an operator. Those of disjoint shards are [joined](../bugs/cluster-epoch-review.md). |
| Refuse before `upgrade finalize` | That command needs the placement group, which may be the lost one. The acceptance finalizes instead, once every answering server runs this release. |

## Costs

- Without a loss: one `long` per queued message, and no byte on the wire.
- The other voters always get a snapshot, even if a log would have sufficed. An undecided prepare that also writes a missed child's keys is aborted.
- `--loss-ids` is now always required, which replaced the stored listing.
- Each server drops its queued messages once, when it changes its epoch. Healthy shards resend them.
- Calculated for 1,000 servers: two requests per server, of which the second has the map, so 92 MB from the command. A returning server fetches one map. Each resumed group adds about 25 bytes to the map for good.

## What remains

An isolated majority of a lost log serves its own clients until the first contact. It receives the same messages whether or not a loss was accepted, and must serve if none was.
So the command requires `--lost-machines-are-off`. `isolatedMajorityOfTheLostLogServesOnlyItsOwnClients` shows the limit.

If the first server of a plan fails before any other has it, and the operator repeats the command, that server returns with another id and must be erased.

## Mistakes on the way

- The simulator's commit invariant failed on the isolated majority, which is the stated limit. It now checks a group from its resumption term on.
- A new child without a leader was reported with term 0, which the map would drop as lost. Found by reading; it now has its epoch's first term.
- The placement group's own map would have kept a lost child, because deltas had no epochs. Found by reading.

## Evidence

| Check | Result |
|---|---|
| Loops deliver messages of any epoch, with quarantine intact | 8 of 25 cases of `ClusterEpochTest` fail, with incomplete leaders or two leaders in one term |
| The second loss with old maps, on the earlier code | Two logs have different entries at one position of epoch 1. The test first passed there too, because the maps spread in time; it now withholds them. |
| Seeds from 500000000000 | 1,000 of 1,000 pass |
| New seeds from 900000000000, which stop unrelated servers, and any server during the execution | 700 of 700 pass |

**Tests.** `LossPlannerTest` (8 properties on 3,000 random clusters), `ClusterEpochTest`, `StripeLossTest.secondLossFromADiskThatMissedTheFirstStartsANewEpoch`, `ScriptedConnectionTest`,
and `checks/bugs/recovery/accept-loss-during-upgrade.py`.
