# An upgraded replica recovers until its exclusion records are revoked

**Problem.** [Exclusion records are removed](recovery-needs-all-voters.md), but 1.2.0 was released with them. Its disks have open records, and its servers
create and use them during a rolling upgrade and after a rollback. A record is its author's promise to join no quorum without the holder. A server of 1.2.0
with an empty disk relies on it, and recovers from the holder alone. So an upgraded author that merely ignored its record could lose commits after a rollback.

**Rule.** `Exclusions` creates no record, and uses none in a recovery.

| Role of the upgraded server | What it does | Why that is safe |
|---|---|---|
| Holder | Deletes the record before its first reply, refuses offers, and confirms revocations once its disk is current. | 1.2.0 also deletes held records when it recovers. The author then needs every voter. A reply without a token keeps the author from creating another record. |
| Author | Is recovering until the holder has confirmed the revocation, or has left the membership. A recovery adopts the records that a peer lists. | A recovering replica is in no quorum. A record is usable only in its own membership. |
| Leader of a bound follower of 1.2.0 | Counts the follower only up to its own synced index, as 1.2.0 does. | After a rollback it may accept that follower's pending offer. |
| Witness | Answers nothing, and keeps its stored decisions. | It is a witness that is down. After a rollback it must not have forgotten a decision. |

| Option | Verdict |
|---|---|
| Keep 1.2.0's code until the finalization | About 1,000 lines, with the losses for which it was removed. |
| Keep only the binding: no vote or acknowledgement without the holder | It needs 1.2.0's checks in the election, the commit and the stream, and a second path for a removed holder. A recovery has all of those. |
| Let `trust-disk` release the author, and store that | This is how 1.2.0 [loses a commit](../bugs/bypassed-holder-loses-commits.md). The command is refused instead. The exit is to start the holder, even on an empty directory. |
| Confirm a revocation only after the recovery, as 1.2.0 does | The first draft. Two upgraded authors usually hold each other's records, and would wait for each other for good. A replica now confirms once it has caught up. |

**A case that this missed.** A model tester rebooted two such authors while the third voter was down (`upgrade/mutual-records-refuse-trust-disk`). Neither could catch up without `trust-disk`,
which both refused, and `status` advised erasing the other's intact disk. Now a holder blocks that command only if it has not answered, or if the author has already caught up.
The author still waits for the revocation. `ExclusionUpgradeTest.trustedAuthors...` failed before.

**Cost.** A replica that starts with its own record waits for the holder, and for up to a second more while the third voter is down. A bound author of 1.2.0 cannot revoke
at upgraded witnesses, so it waits for its holder. Replicas that all run 1.2.0 keep that release's bugs.

**Tests.** `ExclusionUpgradeTest`, and `checks/bugs/upgrade/exclusion-record-of-old-release.py` with the servers of 1.2.0.
