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

**Tests.** `SupersededDiskTest.trustDiskIsRefusedForASupersededDiskAfterAnyNumberOfStarts` and `lateClaimOfADeadProcessDoesNotReplaceItsSuccessor`.

## Records at servers that were not asked

The rule above needs every server with a record to answer. After `accept-loss`, [a member that only the lost disks knew](returning-incarnations.md) does not.
So a disk that is not intact claims a number with the loss epoch in its high bits after it has caught up, and repeats its round. Any claim is safe whatever its number.
The first round comes first because only an unraised claim reveals that the disk is superseded.

**Rejected.** Raising the number without a second round lets a replaced process overtake its successor at a member that has not yet seen the successor's raised number.
Recovering again instead of exiting lets two live processes stop each other in different groups.

**A silent member.** A learner finishes without a member that is down, and a voter without such a learner. If dead processes had left a higher claim only there, the running one exited once.

**Failed attempt.** Such a learner claimed 16 times its log index. A model tester showed that a late fork then brought a replaced disk's large number into the child,
whose healthy leader exited, so the change was undone. It also had no effect in a child, whose indexes start again.

**Fix.** A child now [inherits the records of the split](late-fork.md). A number has a count in its low bits, and such a recovery ends with a round in which it copies the count into the bits above.
Refusals only raise the count, so dead processes cannot pass that number without a skip of their own. Each skip follows a round that the leader or every voter has recorded, so a successor's count, and with it its skip, is higher.
A dead process's skipped claim may still be in flight, so a lost disk also skips while its group has a learner.

**Cost.** One more round, which needs the same members again after the catch-up. It needs cluster version 2, because 1.0.0 inherits the current records at a fork.

**What remains.** The exit stays possible before `upgrade finalize`, and if the learner with the dead claims is removed before the successor recovers, and is added again later. It loses no commit.
A skip in every recovery would close the second case, but then each replaced disk would need both other voters again after its catch-up.

**A trusted disk must not skip.** Suppose that member M is silent, and has a claim D at or above the trusted disk's. In one run, D's process died in its recovery. In another, it
finished with `trust-disk`, and the trusted disk is superseded. The refusal is the same in both, and M cannot tell them apart while D's later messages are delayed.
So the trusted process must stop counting in both. It exits, and its next start recovers.

**Tests.** `LearnerIncarnationTest` has the silent member, the silent learner and the late skipped claim. Its case at cluster version 1 is the expected failure. The trusted disk has `SupersededDiskTest.trustedDiskExitsAtTheClaimOfADeadProcessThatASilentMemberHas`.
