# The cluster version

## Problem

The upgrades to `c272b4d` and `f4813b2` each stopped all servers. A server wrote its newest formats from its first start, so
there was no rollback either. Mixed releases need one fact that all servers share: which formats may be written. How values are
encoded is a separate decision; see `docs/compatibility.md`.

## Where the version lives

| Option | Result |
|---|---|
| A component of `ClusterMap` | Rejected. The map is nested in replies to released clients, in the bootstrap plan, in `membership` and in the placement group's checkpoint. Each would need a second layout. Clients have no use for the version. |
| A line in `identity.properties` | The first plan. That file can be rebuilt from an empty marker's name, which would lose the version. It also needs a new file format. |
| An entry in every shard's log | Not built. Replicas would switch at one index, but nothing needs that: the version is tested where a value originates, never where it is applied. It would cost an entry in up to 16,384 groups. |
| **The existing format numbers** | Chosen. The placement group's state and commands, and the header of `membership`, each began with a format number that had always been 1. That number now is the cluster version. No stored byte changes, and even `f4813b2` refuses a finalized directory. |

The version only rises, so any server may take a higher one from any other. It travels in the report to the placement leader,
and to a random peer while reports go unanswered. `accept-loss` therefore needs no code for it: the survivors' reports carry it, and the
next command records it. `ActiveVersion` saves it before any loop can read it. That blocks loop 0 for two file replacements, once per upgrade.
With a full disk the server goes on and saves it later.

## Finalization

| Option | Result |
|---|---|
| Automatic, once all servers are upgraded | Rejected: it ends the rollback window just when the new release first carries all the load. |
| Decide from periodic reports | Rejected: a report can be 3 s old and more, and may come from a process that has since been rolled back. |
| Two phases: every server first bars old binaries from its disk | Rejected. A failed first phase needs an undo, or it blocks the rollback of the others. An empty or restored disk escapes it anyway, so the exit below is needed too, and then suffices. |
| **One poll per request, then one command** | Chosen. The poll's id is the request's, so earlier answers do not count. The members are read when the command is proposed, and one proposal is pending at a time, so a join cannot slip between. |

A server that is rolled back between its answer and the commit starts, learns the version, saves it and exits. Until then it
refuses any value that it cannot read. If two replicas of a shard are rolled back in that window, the shard is down until one has the new release again.

The command names the version. Without that, "the highest that all support" would report success in a half-upgraded cluster.

A server that is being removed counts until it holds no replica. Exempting it at once could stop two replicas of one shard.

## Wrong guesses

- A server that takes its identity from `init` could assume its own newest version. But a repeated `init` also assigns a wiped member,
  whose version would then spread and finalize the cluster. Assuming its oldest fails likewise for a release that is too new.
  `Initialize` carries the version, and `init` asks the servers for it.
- Adding the version to the `Assigned` reply would have made an old joiner fail with a decoding error. `GetVersion` is a separate request,
  and the old join message stays, to be refused in words.

## Checks

`UpgradeTest` passes 200 seeds of a power loss, restart, rollback or isolation during finalization (`-Dupgrade.seeds=200`; 12 by default).
Four planted bugs each failed one test: counting an earlier poll's answers, no exchange with random peers, no check of a join,
and a checkpoint without the version. The simulator models the saved version as a field; `BootstrapperTest` covers the files.

One run on three server processes started from a killed cluster of `f4813b2`. `probekv check` of `c272b4d` and of `f4813b2` passed against it.
It then passed for 110 s at 200 attempts a second during an upgrade, a rollback, a second upgrade and finalization, with
binaries that differed only in their range. All three servers had the version 0.3 s after the request. These exited within 2 s, with the cause:

| Binary | Data directory |
|---|---|
| Too old | Its own; a copy from before finalization, twice; empty, as a member; empty, as a new server |
| Too new | Its own; empty |
| `f4813b2` | Finalized; empty |

## Limits

- `status` of `c272b4d` and `f4813b2` fails against this release with a decoding error, because the status reply gained components.
- A deposed placement leader could refuse a request that its successor completes. No seed showed it, and a rollback would then be refused, not harmful.
- Finalization is not among the faults of `FaultSimulationTest`, and was not run on more than six servers.

## A server that missed a finalization

**Found by** reading. A server answered the poll and crashed. A release that needs the new version then refused its directory as too old.

**Fix.** Before that refusal, the server asks its map's servers and its seeds for their version. The version only rises, so any member's answer is proof.
**Test.** `recovery/missed-finalization-refuses-release` writes version 0, because this release still supports version 1.

## A rollback during the finalization cannot be excluded

Take any protocol, and a run in which it finalizes. Let S be a server other than the one that takes the irreversible step. In a second run, S is rolled back just after
its last message that precedes that step, and its later messages are delayed. The deciding server sees the same in both, so it finalizes. The only alternative
is that S bars the old release before it sends that message, and then the old release exits too. Either way the result is that of a rollback after the finalization:
exit code 1, and no loss. `UpgradeTest.serverThatIsRolledBackAfterItsAnswerExits` requires it.

## `f4813b2` opened a later release's directory

**Found by** a model tester. 1.0.0 added a feed entry but kept every format number, and 1.1.0 cannot raise one while 1.0.0 must open its directory.

**Fix.** `membership` always has an ignorable addition. 1.0.0 skips it, and `f4813b2`, which has no envelope, exits with 1. A directory that only 1.0.0 has written stays open to it.
**Test.** `recovery/old-build-opens-unfinalized-directory`.
