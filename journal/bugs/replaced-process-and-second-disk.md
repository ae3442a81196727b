# The Raft simulation destroyed two disks of one group

`bin/simulate raft --seed 96000038` did not converge at `d328ff47`: group 1 stopped with "servers [1, 3] have lost their disks". The
product was right. The simulation had exceeded its own limit of one lost disk at a time.

| Time, ms | Event |
|---|---|
| 36,877 | One of server 3's two processes recovers as incarnation 14. |
| 36,915 | The other recovers as incarnation 15. It gets the messages, so the first does not learn that it is replaced. |
| 37,068 | The simulation retires incarnation 15 with its disk. **That is the first loss.** |
| 37,158 | `isFullyReplicated` holds, because incarnation 14 has the leader's term and every commit. `LostAcknowledgementFault` starts. |
| 37,161 | Incarnation 14 answers the leader, is refused and exits. |
| 37,193 | The fault gives server 1 an image without the entries 46 and 47, which it had acknowledged. **That is the second loss.** |

No replica can know that the two lost disks committed nothing by themselves, so the group stops. No commit was lost.

**Cause.** `hasEveryProcessCaughtUp` compared terms and data. A replaced process has both if the group was idle since its replacement.

**Fix.** It also requires that no member's record replaces the process of any member. `ReplicaHost.listIncarnations` exposes the records;
replication is unchanged, and so are the checks at the end of a seed. `replacedProcessWithEveryCommitIsNotCaughtUpUntilItHasRecovered`
fails without the new condition. `retiredSuccessorAndAnOldDiskAreTwoLostDisks` scripts the excluded sequence and requires the stop.

**Rejected.** Waiting for the leader's next reply from that process misses a claim that only a follower has recorded.

**The removal of exclusion records is unrelated.** The scripted sequence also stops at the parent of `f156114a`.

**Frequency.** No other seed has failed. With 2,000 seeds from 97000000, the old and the new condition give the same counts of commits
and of lost disks (20,149). 2,000 seeds from -97002000, which do not use the condition, and 1,000 from 50097000000, with the fix, pass too.
