# What an accepted loss may lose

[A cluster epoch](../decisions/cluster-epoch.md) has since replaced the mechanisms of this entry.

## Problem

`accept-loss` was simulated only for bare Raft. `AcceptLossScenario` now runs it under transfers. One voter lags for up to 35 s while
up to two of split, join, drain, remove and transfer run; the other two disks are destroyed, and the loss is accepted. The usual fault
schedule and history check follow. Earlier transfers may be half applied, so they change only a counter's low 32 bits, and later ones the high bits.

| Operation while the survivor lags | Failing seeds before the fixes | Result |
|---|---|---|
| None | 9 of 160 | A snapshot's sum is wrong. The two that I traced had lost a restripe; with stripes off, none fails this way. |
| Split | 25 of 64 | The map names a child that exists nowhere, so its keys stay unavailable. |
| Join | 29 of 64 | The placement group forgets the server, and gives out its id again. |
| Drain | 23 of 64 | Also: the group resumes on its old members, although a newer member has the whole log. |

Some failures of the last two rows came from the harness, which used one address for two joins.

The missing rule: **the loss may take data, but not what the map has published.**

| Option | Verdict |
|---|---|
| Refuse `accept-loss` if the log is behind the map | Safe, but one missed split would leave only a restore. |
| Reset the map to the surviving logs | Maps merge by maximum, so every server would have to forget. It orphans joined servers and live children. |
| **Roll the resumed groups forward to the map** | Chosen. |

- Recovery asks the map's members too before it reports a lost quorum.
- The million skipped terms become an epoch, which leads the map's version and each shard's configuration version. They were plain
  counters, so after a loss the old ones won every merge.
- The placement leader adopts the newest map before it does anything else, and skips 1,000 shard ids.
- A parent repeats a lost split with the same child id. The child starts in the parent's epoch, so what remains of the first child loses every comparison.
- A learner's `MembershipCheck` recreates missing replicas. A child that survived only on a learner was never reported as stopped.
- Until its lost split is repeated, a parent does not move, and refuses calls for the child's slots. In 1 of 1,000 seeds a transaction
  locked such a key by an old map, and prepared by a new one. It waited for the child's vote, and the split waited for it. My first guess, the
  move, was only a consequence. A leader whose own map lacks the child can still prepare such a transaction; no seed has done so.

## A healthy shard's deposed leader

One seed in 1,000 stopped a server with "has outcomes X and -1". A leader applied a commit ahead of its log and was deposed. The other
participant's prepare was lost, so the successor logged an abort. With the commit in a checkpoint, every restart would stop again.
Logging outcomes before applying them would add a replication round to every lock. Instead that replica discards its state and takes
a snapshot. Seeds without an accepted loss still fail if a replica does so.

## A vote that replaces the lost one

Seed 500000001941 stopped a server with "commits at X with vote timestamp Y". A prepare was resent to a cut-off leader, which logged it with a later timestamp
than the real leader's vote. That log survived, and the other participant reported the commit. After an accepted loss, a leader now commits such a
transaction at its own vote's timestamp. Aborting would be allowed too, but would leave it half applied. Without a loss the check still stops the server.

## No copy is left

In 5 of 1,500 seeds a child had no copy: the survivor got the parent by snapshot, which deleted the child's keys. No server created a replica
of it, so none reported a loss, and the harness ended those seeds early. Later changes moved them; before this fix they were
500000000348, 500000000979 and 500000001336.

The same rule was missing: the map had published a group that nothing rolled forward. It also covers three lost disks, and a survivor whose
snapshot was interrupted. My first version handled only shards. The scripted tests then failed on the placement group, which shared their servers.

- Each server creates an empty replica of any group that the map assigns to it, once that has had no state for 1 to 2 s.
- If no member's replica has a state, `TotalLoss` asks each server whether a parent there still covers the slots. A parent that does will repeat the split.
- The members must agree on the slots and voters, and merge their maps until they do. So only one of them, the first voter with a lost disk, creates the state.
- That state starts a new epoch, above every known index. Accepting an ordinary loss never accepts this one.

| Option | Verdict |
|---|---|
| Resume empty without an operator | Reads would report missing keys as absent. |
| Every voter creates the state, as at `init` | Different maps would give different states at one log position. |
| A field in `RecoveryReply` | Changes the peer protocol for every recovery. `CopyQuery` is sent only once no replica has a state. An earlier build cannot decode it, so the loss is then not reported. |

The first run of 1,500 seeds then failed twice:

| Seed | Cause | Fix |
|---|---|---|
| 500000000850 | Only two followers' maps had a lost child, so the parent's leader never repeated the split. Before, those servers would have routed its slots to no shard. | A replica without a state merges its members' maps if its own lacks the group. |
| 500000000096 | A learner's incarnation, unrelated to the loss. | See [incarnation-fencing.md](incarnation-fencing.md#two-claims-with-one-number). |

With both, 1,500 of 1,500 seeds from 500000000000 pass every check, and none ends early.

## A loss that rests on old replies

A review found that recovery replies never expired. A server started without its volume, reported an empty disk, and was stopped to get the volume back.
The others still reported the loss and accepted it, so the returning copy was overwritten. That held for an ordinary loss and for a total one;
two tests in `AcceptLossTest` lost a commit that way. A loss is now reported and accepted only while every member has replied within 3 s.
An acceptance is not withdrawn if a member stops afterwards.

## Server ids that no map has

Found by reading: a resumed placement group gave out the id of a removed or forgotten server again. It now skips 100 server ids.
`AcceptLossTest.placementGroupDoesNotReuseAServerIdThatNoMapHas` fails without that.

## Limits

[lost-join.md](../bugs/lost-join.md), [last-copy.md](../bugs/last-copy.md), [surviving-child.md](../bugs/surviving-child.md) and [unknown-lost-child.md](../bugs/unknown-lost-child.md) removed the known ones.
