# A recovery needs every voter, so exclusion records are removed

## Problem

[Exclusion records](exclusion-records.md) let a rebooted voter B resume with one other voter A while C is down. Release 1.1.0 waits for C. No release may lose an acknowledged commit where 1.1.0 waits.
`OutageRecoveryTest` has four sequences that did. Each starts with C down for 3 s, and at `5931ab18` each ends with two leaders in one term or two entries at one position.

| Sequence | Known before |
|---|---|
| The witnesses are cut off. An empty disk replaces A, whose process is only paused. C returns, commits and fails. B gets an old disk, and recovers from A's first process. | Yes |
| A and the witnesses are cut off, and `trust-disk` releases B. C returns, commits with B and fails. B gets an old disk, and recovers from A. | Yes |
| An empty disk replaces B, whose process is only paused. The successor recovers from A, commits and fails. A loses its disk, and recovers from C and B's first process. | No |
| The run of the proof below, with A and the three witnesses as S | No |

**Why the model missed them.** Its proof assumed one old disk at a time, and counted a replaced process as one. But 1.1.0 tolerates a replaced process *and* an old disk, because the third voter reveals the replacement.
The one row with both faults kept C absent throughout, and `trust-disk` was no step.

## No further condition closes it

Take any protocol that has these two properties, and whose safety depends on no clock.

1. After a power loss, the group resumes without an operator once all servers are back, as in 1.1.0.
2. In some run, B reboots while C is down, and resumes without C.

Let S be the processes that run during B's recovery in that run: A, and any witnesses, placement leader or other servers. Build a second run that is the same until B's reboot.

1. Copy B's disk. Pause S, and start a copy of each of its disks on a new machine with the same address. Start B and C.
2. No running process can tell this from a power loss. By property 1 the group resumes, and it commits an entry.
3. Stop the copies and C. Resume S, and start B on its copy.
4. S and B are in the states of the first run, and get the same messages. So they resume without the entry.

In step 4, 1.1.0 waits for C, which has recorded A's successor. **So property 2 always loses commits under some faults that 1.1.0 survives.** More conditions only enlarge S. On three servers S is A alone.

Giving up property 1 while a disk shows an open record does not suffice either. Step 1 can start A and B on copies from before the record, and C has never heard of it.

**A clean stop proves nothing either.** The proof does not depend on how B stopped. A mark of the clean stop is on B's disk, and so on its copy. A mark that A holds for one use must be removed before B serves again.
Then B and C cannot serve while A is down, and A's replaced process still has the mark.

The same records also made two intact voters wait for the third, which [the group alone cannot avoid](exclusion-records.md#problem).

## Options

| Option | Verdict |
|---|---|
| The holder's recovery revokes the record at the witnesses; no record without witnesses; `trust-disk` releases no author | Argued only. It closes the first three sequences while the witnesses keep their tickets. After a power loss they have none. The recovery then either waits for an operator, who bypasses the same check, or proceeds, and the fourth sequence remains. |
| The same, and a claim needs all three witnesses | Argued only. The fourth sequence then needs four replaced processes. The third remains if the witnesses lose their disks. It still adds waits that 1.1.0 does not have. |
| The witnesses are a Raft group inside one zone | Argued only. It is as safe as a shard, but a shard's recovery then waits for that group, and a lost zone loses it. The proof still applies. |
| A record expires | Safety would depend on the clock of a paused machine. |
| A switch that is off by default | No setting may allow a wrong answer. |
| Rebuild C's replicas in the running zones | Not built. It is safe, because it changes the membership before the reboot. It copies a third of the data during an outage, and leaves two voters in one zone. |
| **Remove the records** | Chosen. Safety and availability are exactly those of 1.1.0. |

**The price.** While a zone is down, a reboot stops that server's shards until the zone returns or an operator runs `trust-disk`, which `status` names. At 400 servers that is 12 shards for each reboot.
The goal that they resume within 5 s by themselves is missed. A container restart is no reboot if the sync counter's directory outlives it.

The removal also deletes five messages, a second match index and a minimum in each commit, and a wait of up to 1.4 s in a shutdown during an outage.
[exclusion-records.patch](../experiments/exclusion-records.patch) restores the code.

## The model

`java -Xmx6g ExclusionModel.java OPERATOR_RELEASES_AUTHOR THIRD_VOTER_MEETS_REPLACED_PROCESS 2,2,0,0,2,1,0,0 3,1,0,0,2,1,0,0` repeats these.

| Records | Faults | Terms, entries | Million states | Result |
|---|---|---|---|---|
| 1 | `trust-disk` on the author, and an old disk | 2, 1 | 0.3 | A recovery ends without a commit. |
| 1 | A replaced process that still runs, and a later old disk | 2, 1 | 5.7 | The replaced holder commits again, as in the first sequence. |
| 0 | The same | 2, 2 | 5.7 | Safe |
| 0 | The same | 3, 1 | 4.0 | Safe |

**A false alarm.** The last row first lost a commit. The model kept a replaced process's answer to a recovery's first round, which `RecoveryPoll.discardObsoleteReplies` discards. It now does the same.
