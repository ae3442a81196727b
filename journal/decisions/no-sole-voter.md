# A server that resumes alone must never have peers

**Problem.** An image of a cluster's first server, from when it was a sole voter, served old values and acknowledged writes that were then lost.
[old-sole-voter.md](../bugs/old-sole-voter.md) has five mechanisms against it, each added after a tester defeated the last, and then a proof that no sixth can work:
the image and a lone server after a reboot read the same bytes, so both serve or neither does. Two more open bugs needed a group that passes through one voter:
[second-voter-unaware.md](../bugs/second-voter-unaware.md) and [child-in-no-map.md](../bugs/child-in-no-map.md).

The proof has two premises: a lone server resumes by itself, and it can grow. One of them has to go.

| Option | Result |
|---|---|
| A sole voter without proof always waits for `trust-disk` | Fixes the image, but every development server needs an operator after each reboot, who learns to type the command without checking. Both growth bugs stay. |
| Grow from one voter to three in one entry | Fixes both growth bugs, but not the image. |
| A new cluster id at the first join | The image keeps the old id, and RESP clients check none. |
| **A lone server never grows** | Fixes all three, mostly by deletion. Growth from one server costs a backup and a restore. |

## The rule

A group of fewer than three voters never changes its members, and no group falls below three. So every disk of a replicated cluster names three voters or more, and recovery needs their answers.
A map of one server opens only with `--standalone`, which closes the server to peers in both directions.

The mode is not stored. The map's server count is the mode, and the option is the operator's statement that the count is current. A stored flag would not be in the directories that matter, which
earlier releases wrote. The rule is enforced in `MembershipChanger`, below all planners, so a directive of an older placement leader cannot break it during a rolling upgrade.

It replaces `CopyMarker`, `GrowthRecord`, `SeedMapFetcher`, the 5 s wait, the wait for each seed's and each server's map, the exit on divergence, the filter of unknown senders,
six methods of `Node`, five of `ReplicaListener`, and the creation of [promotion barriers](../bugs/promotion-barrier.md). It sends no message and writes no file, so it costs nothing at 1,000 servers.

**`init` stays for a standalone server.** Initializing an empty directory by itself would be more convenient. But after a volume fails to mount, the server would answer that no balance exists, and apply every repeated payment again.

## What earlier releases left

| Directory | Rule | Why |
|---|---|---|
| A map of one server | Starts only with `--standalone` | It is a lone server or an old image, and only the operator knows which. |
| Two voters | Serves, and never grows | An old disk still needs the other voter's answer. |
| One voter, and a map of several servers | Without the sync counter's proof, waits for `trust-disk`. Is never offered to `accept-loss`. | It is an interrupted growth, or an image of one. A later member's log repairs the image without an operator. |

| Rejected | Reason |
|---|---|
| Refusing an interrupted growth at the start | Its data must open. The saved map can also lag behind the logs, so the decision belongs to each replica. |
| Letting it finish the growth | That keeps the code and both growth bugs, for a state that the upgrade's first step, `status --check`, already excludes. A rollback finishes it. |
| Letting two voters get a third | It is safe with the barrier, but keeps that mechanism for good. The previous release can add the server first. |
| Asking the map's servers, as before | A server that joined and stopped has a map as old as the image. The new script shows that on 1.1.0. |
| Exiting when a peer contacts a standalone server | It has served by then, and a stray connection would stop a correct server. It logs the cause instead. |

**What remains.** An operator who adds `--standalone` to an old image gets a separate cluster with old values, and its clients' writes stay there. It cannot reach the others' logs.
`trust-disk` on an image is as wrong as on any old copy. Both messages state their condition.

## The synced write at a join

Each join made loop 0 of every server wait for a synced write of its map; see [unsaved-join.md](../bugs/unsaved-join.md). The guess was that this would go with the growth. It does not: a new server can
replace one of three placement voters within the second between two saves, and after a power loss and the loss of its disk, only a saved map can tell it its id.
But only the placement group's members need that map, because a placement leader answers every other join. So three servers block instead of all: 3,000 writes instead of 500,000 while 1,000 servers join.
To remove the last three, the group would have to add a learner only after an asynchronous save has reported back. That was not built.

## The second `fdatasync` can now go

`synced-sequence` is synced before each acknowledgement, so that a log whose last frame was destroyed counts as a lost disk after a reboot ([zeroed-log-tail.md](../bugs/zeroed-log-tail.md)). Only a sole voter needs that at once.
With three voters, a rebooted replica recovers from its members anyway, and the missing frame makes it one old disk. No group can now become a sole voter, so a server knows at its start which case applies:
it must keep the sync if it is standalone or has a replica of a group of fewer than three voters, and may otherwise save the number once a second.
`trust-disk` and the check for two lost disks would then miss a tail of under a second. [single-sync.md](single-sync.md) has what was built.

## Tests

| Script of `checks/bugs/recovery` | On 1.1.0 |
|---|---|
| `old-image-of-sole-voter` | The image from during the growth serves. |
| `cluster-of-two-migrates` | The third server joins. |
| `interrupted-growth-migrates` | The rebooted sole voter resumes by itself. |

`SmallGroupTest`, `SmallClusterTest` and `InterruptedGrowthTest` script the same in the simulator. The last one forges the entry of an older leader, because no current code can create its memberships.
`StandaloneTest` moves a payment and its idempotency record to three servers. The negative seeds of `bin/simulate raft` now start with three voters, so each of them has a new run.
