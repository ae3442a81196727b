# Fencing replaced processes, and stopping after two lost disks

## Problem

Recovery assumed that the disk which it replaces is gone. Start a second process with server 3's address: it recovers,
and acknowledges 60 writes with server 1. Kill both, and the first process, whose disk is provably its own, elects
the lagging server 2. The missing rule: **a server id has one incarnation that counts, and the others know which**.

Recovery also assumed that one disk of each quorum survives, and did not check it.

## Options

| Option | Verdict |
|---|---|
| Refuse a process while another answers at its address | Kept as a guard against mistakes. It cannot see a paused or cut-off process. |
| Register incarnations in the placement group | Every recovery would need that group's leader, which itself recovers after a power loss everywhere. A shard's members would still have to learn it before they count the newcomer. |
| Give the newcomer a new server id | Needs a leader in every group, and misses copied directories. |
| One incarnation per server, checked in the handshake | Raising it because one group refuses it would revive the server's other groups without recovery. |
| **One per replica, recorded by the recovery round** | Chosen. That round already asks every member. It adds one fsync on each side and about 10 bytes to a message. |

## Safety argument

An incarnation is a number and the disk's continuity id. A member admits a message if its id is the recorded one or its
number is higher; it records the higher one and voids that server's votes and acknowledgements.

1. The newcomer B syncs a claim, and counts only when **every** other member has synced it and answered. A refusal makes it
   claim a higher number and start again. So no two incarnations finish with one number.
2. Any quorum with the old process A includes another member. If that member counted A before recording B, the term and the entries
   are in its answer, and B has them. Afterwards it refuses A, as leader, candidate and follower alike.
3. A member that loses its disk merges all members' records during its own recovery, and drops an answer from an
   incarnation that another answer shows to be replaced.
4. A learner gets the leader's records with every append, and is not promoted before they are synced. A child gets its
   parent's in the fork's atomic store write. A tombstone keeps them.
5. While both run, each refusal either restarts a recovery or ends a process. That costs time only.
6. Copies on one machine share the sync counter, and could both be proven current. A file lock on the counter lets only one run.

A restart with a proven disk keeps its incarnation and asks nobody. After `vouch`, a silent member learns of the incarnation
from the first message.

## Which disks are lost

A replica that is not intact finishes only if the replicas that are not intact are no quorum. The hard part is that an empty
replica may be new: a server that catches up by snapshot never applies the fork of a child.

| Rule for an empty replica | Result |
|---|---|
| Lost if its group has had a leader, or if the server started empty and is still being repaired | 6 of 2,000 seeds failed: 4 stopped needlessly, and 2 resumed without a commit. |
| **Lost unless the local parent proves that no lost disk reached the fork's index** | 0 of 4,000. It needs no timer. |

`accept-loss` needs an answer from every member, so that all of them are fenced. It skips a million terms, so that a lost
disk that returns has no entry that seems to match.

## Wrong guesses

- **Each group can number its own incarnations.** A lagging member's child inherited a higher number from its parent than
  the child had claimed, so an intact disk looked old (3 of 4,000 seeds). A claim now exceeds the server's numbers in all groups.
- **A retired duplicate is harmless at once.** Its claim arrived 9 s late and outdated the remaining process, while another server
  had a duplicate. The group stopped (1 of 10,000 seeds). That is the safe answer, as the claim might have finished, so the
  simulation now waits for such messages before the next disk fault.
- **The refusal reaches the old process.** A link sends on its newest connection. A refusal now goes to all of them.

## Planted bugs

Each was a temporary one-line patch, run against seeds 20,000 to 20,499 of `RaftSimulation`.

| Bug | Failing seeds | Notes |
|---|---|---|
| Admit a replaced incarnation | 24 | 9 of them lose a commit |
| Resume after a lost quorum | 84 | Every seed that wipes a quorum |
| Take every empty replica for lost | 18 | They stop needlessly |
| A child inherits nothing | 0 | `childOfASplitInheritsTheReplacement` catches it |
| A learner ignores the leader's records | 0 | `memberThatMissedItsRemoval...` catches it |

## Costs and limits

- A member whose fsync hangs no longer answers a new recovery.
- Two old copies on rebooted machines, with no later incarnation, cannot be told from a power loss.

## Learners

Fault seed 32929 of `c272b4d` stopped a server although no duplicate ran. I had guessed at the claim of a dead process. The trace
shows a finished one: step 1 above did not hold for a learner, which finished once its leader alone had the claim. Learner 6
claimed 2 under leader 2, got an old disk, and claimed 2 again under leader 3. Server 2 later refused it.

**The same gap loses commits** if the replaced process still runs. Learner A is replaced by B, and B is promoted. Followers
exchange no messages, so voter 3 never hears of B. The leader and B commit 60 entries and die, and A's vote elects 3.
`LearnerIncarnationTest` scripts both; before the fix the second failed with "leader completeness". I found no sequence
that loses a commit with only one process.

The missing rule: **whoever can count a server as a voter knows the incarnation that was promoted.**

| Option | Verdict |
|---|---|
| A learner waits for all members | A dead server could not be replaced. |
| A learner waits for a quorum's answers | Numbers become unique, but the silent voter still accepts A. If it is elected, it can promote A, and B inherits the vote. |
| Numbers from a clock | A disk that lacks a known incarnation would no longer be recognized as old. |
| **The leader commits the claim as an entry before it confirms the learner** | Chosen. Every later leader has it, and so has every log with the promotion. Snapshot offers carry the records. It costs one entry per learner. |

A replica records the claim when it appends the entry, not when it applies it, because a membership also takes effect then.

## Two claims with one number

In seed 500000000096 a learner claimed 2 at the followers only, and lost its disk. Its successor claimed 2 at the leader, which logged that.
A follower ignored the entry, because its number was not higher. The follower became leader and stopped the learner, by then a voter. Had the first
process still run, that leader could have confirmed it too, against the rule above.

A claim in a leader's log or snapshot now replaces another disk's claim of the same number. That one cannot have finished, or the leader would have it.
A dead process's claim with a higher number [can still stop its successor once](../bugs/claim-numbers.md).
