# Two leaders in one term stop the shard

**Problem.** Raft compares logs by term and index. After a disk had forgotten a vote unnoticed, [two servers led one term](../bugs/bypassed-holder-loses-commits.md), and
the replicas differed for good while `status --check` passed. `trust-disk` on an old copy of a disk can still cause that.

| Option | Verdict |
|---|---|
| A checksum of the previous entry in each append | That entry may be evicted or compacted, and two leaders' first entries are equal. It also costs a hash for each append. |
| A running hash of the log | It changes the checkpoints, the snapshots and the log's format, and a replica of 1.2.0 would break the chain. |
| **Store the leaders of the last 16 terms** | Chosen. Two entries at one term and index need two leaders of that term. A leader is named by its server and continuity id, so a replaced disk counts as another. |

A leader sends its list until the follower has accepted one append. A replica that finds a conflict stores it, marks its disk as old, and recovers without taking any entry.
Its recovery requests carry the conflict to the other members. All disks then count as lost, which `status` and `accept-loss` already handle. The new epoch ends the conflict.

**A wrong guess.** At first the stopped replica still followed its leader, as any recovering one does. It took the commit index, and applied its own entry at that position.

**Cost.** One more hard state of up to about 200 bytes for each term, in a sync that happens anyway, and three comparisons for each append. Nothing grows with the cluster.

**Limits.** Until the two sides meet, nothing can notice the conflict. It is missed if either side has since seen 16 later leaders, or if 1.2.0 has stored the term.

A model tester showed two more. A trusted old disk more often makes the logs differ with one leader in each term (`upgrade/diverged-follower-is-not-detected`). The follower then drops every append,
and stays "catching up". The tester's idea was to treat an entry of a higher term at a committed index as proof. That is wrong: an entry of term 2 can be committed in term 4 while a deposed leader
still sends its entry of term 3. And `accept-loss` describes a conflict as lost disks (`upgrade/conflict-listing-understates-loss`). Both are open.

**Test.** `ConflictingLeadersTest`.
