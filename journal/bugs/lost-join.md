# `accept-loss` forgot a server that had just joined

**Found by** reading. A join was on two lost disks of the placement group, and in no map of a server that ran during `accept-loss`. On its return the server took itself for removed.

**Cause.** Absence from a newer map meant removal. No process can wait for a server of which it has no record, so the repair must come later.

**Fix.** A server that is missing from a map of a later loss epoch keeps itself in its map, and reports its zone and address. The placement leader adds it again if its log has never
given out that id, and otherwise confirms the removal. The group's state lists the [skipped ids](../decisions/accept-loss.md) for that, and `remove` deletes one from the list.

A model tester showed that a group without a copy also skips the id of a removed server, if that was the highest. So the server's map must be later than the one from which the group resumed.

A server whose join and removal were both lost, and that never learned of the removal, is added again too. That loses nothing, and `remove` can be repeated.

At cluster version 1 the counter of ids cannot skip, because 1.0.0 would not follow. A join's command carries its id, so the leader chooses one above the list instead.
A replica that runs 1.0.0 drops the list, and gives out ids as that release did.

**A second loss** replaced that version by a later one, so a server that was down through both was taken for removed. Each cluster epoch now has its map version,
and the first loss of the placement group after the server's own map decides. The epochs are in every map, so that also survives a loss of all three disks.

**Test.** `LostJoinTest`.
