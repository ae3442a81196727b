# Copies that return after an accepted loss

**Found by** a model tester of the fixes in [last-copy.md](last-copy.md) and [surviving-child.md](surviving-child.md). The scripts are in checks/bugs/recovery.

| Script | Result and cause | Fix |
|---|---|---|
| returning-child-discards-new-commits | A regression. No map had the child, so the parent served its slots after the loss. A server returned with the child's old state, and the parent discarded the new commits. | A parent discards only a child that its map had before it resumed. Otherwise it forks again over a single state from before the loss. The members merge their maps before a loss is listed. |
| accept-loss-beside-intact-quorum | Two stopped servers were a quorum of a membership that only the lost disks knew. On their return they reverted new commits. | No loss is listed while more than one server of the cluster is silent. |
| child-copy-on-former-member-stays-down | The parent asked only the child's members, and the child waited for the parent. | The parent asks every server. |
| rebooted-survivor-waits-for-removed-server | Only a lost disk stopped waiting for a deleted server. | So does a replica that has seen the new loss epoch. |

**Failed attempt.** Only refusing the discard kept the commits, but left their slots unavailable.

**Cost.** With two servers down anywhere, `accept-loss` waits until one runs, if only on an empty directory, or has been removed.

## After a restart

returning-child-after-restart-stays-down showed that only the servers' memory knew which slots the parent had served. A leader after a loss now logs that end slot, for each loss epoch,
and raises it if its own map gives it more. Children inherit the record. It changes no decision that a leader with that memory would make, and waits for the same members.
Slots that were served before a second loss count too. `ReturningChildTest` fails without it.

The record is ignorable, because a replica without it only keeps both copies. My first version needed cluster version 2, and left the slots down for good after a restart at version 1.

## After a restart at the first election

The placement agent logged the record up to 250 ms after the election. If every voter restarted in between, no later leader knew the served slots, and the child stayed down.

Each leader now logs the record as its first command, so it precedes every write that it covers. A leader without a record may write the first one in two cases:
the epoch has no command yet, or its own map gives it all its slots, which no earlier leader can have exceeded. The second case also covers a parent that resumed under 1.0.0.
`ReturningChildTest.childIsResolvedAfterARestartAtTheParentsFirstElection` fails without it.

**Limit.** If only leaders of 1.0.0 have served the parent by the time that the map gets the child, and no server remembers its earlier map, both copies stay, and those slots are down.
No protocol can choose. Values have no timestamps, so a parent that wrote those slots after the loss can have the same disks as one that had those values before it.
The first must keep its copy, and the second should take the child's. At version 1, the returning child is resolved only after `upgrade finalize`.
