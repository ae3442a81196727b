# Incarnation numbers that rose without a witness

Two bugs had one cause.

- A model tester found that `trust-disk` accepted a superseded disk after its second start, and acknowledged writes were lost.
- In seed 7813034 of `3923dc48`, the late claim of a dead process made the only running process exit as replaced.

**Cause.** Each start claimed a number above the disk's own, even if no member had seen the last one. A disk could so overtake its successor.

**Fix.** A replica claims its stored number again, and raises it only above a record that a member has sent it. So a claim exceeds the members'
records by at most one. A successor that has asked every member has at least that number, and a member refuses an equal number of another disk.

A refusal now is the normal first answer, so the disk must tell its own earlier claims from another disk's. `ReplicaHistory` lists them. Only
another disk's claim marks this one as old. The sync counter also stores the log's id now, because it compared the sequences of two different logs.

**Rejected.** Confirming a claim in a second round trip only moves the race, because the confirmation can be late too.

**Wrong guess.** The first version recognized an own claim by its number and continuity id. A reply can carry a raised number before it is
durable, so 2 of 40 seeds with power losses took intact disks for lost. Within one group, the continuity id alone now decides.

**Cost.** One more round trip and fsync in a recovery after a reboot.

**Limit.** A learner or a trusted disk finishes without some members. If a dead process left a higher claim only at such a member, the
running one still exits once. No commit is lost by that.

**Tests.** `SupersededDiskTest.trustDiskIsRefusedForASupersededDiskAfterAnyNumberOfStarts` and `lateClaimOfADeadProcessDoesNotReplaceItsSuccessor`.
