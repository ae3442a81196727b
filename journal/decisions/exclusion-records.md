# A voter whose quorums must include one other voter can recover from that voter alone

**Removed before its release,** because it can lose commits: see [recovery-needs-all-voters.md](recovery-needs-all-voters.md).

## Problem

A rebooted replica cannot prove that its disk is current, so it [asks all members](replica-recovery.md). While a zone of 400 machines is down, each reboot among the other 267 therefore stops
12 shards until the zone returns or an operator runs `trust-disk`. A restarted container counts as a reboot. On `d019e2ef`, both stopped their shards for the 40 s observed, in 2 of 2 runs each.

**The group alone cannot decide.** C is down, A is briefly cut off from B, and B reboots. In a second run, C returns during the cut, commits with B and fails again, and B reboots on a copy from before.
A and B are in the same states in both runs. So either A and B must not resume, or B and C must not have, or a fourth server knows which run it is.

## The rule

A voter that finds one of three voters silent for 2 s becomes the *author* of an *exclusion record*. The third voter is its *holder*. Both running voters do so.

1. **The author takes part in no quorum without the holder.** It votes for the holder only, and takes entries from it only. As candidate or leader it needs the holder among its quorum.
   Its acknowledgements count only as far as the leader has synced. It syncs the record before it offers it.
2. The holder stores the record once its term and log position have reached the author's at that moment. Each update must carry the holder's current token and changes it, so a delayed offer restores nothing.
3. The author is free again once the holder, **or** a majority of the record's *witnesses*, has synced a revocation. It asks as soon as the silent voter answers, or the group has four voters.
4. A recovering author needs only the holder's reply, if that lists the record under an unchanged membership, and a majority of the witnesses have synced its *claim*.
   The holder's own records must be revoked at their witnesses too, because an earlier process of the author may still hold them.
   A witness makes one decision on a record: revoked or claimed, whichever comes first.
5. A recovering author adopts every record that a holder lists. A recovering holder drops the records that it held, and accepts no update.

The witnesses are three running servers outside the group, or one, with a majority outside the holder's zone. The record names each one's continuity id, so a witness that has rebooted decides nothing,
and the author replaces the record. Without a witness, only a server that is shutting down creates a record, and only if the silent voter did not stop cleanly. That covers a clean stop in a cluster of three.

It replaces no mechanism. It replaces the operator's `trust-disk` in the common case, and is the third way for a recovery to skip a member, after that command and [absent learners](../bugs/absent-learner.md).

## Proof

Assume, as today, that a group has one old disk at a time. A replaced process that can still run counts as one. Witnesses may have any disks.

Let B finish by rule 4, with a record R that A lists. If B's disk is current, B has forgotten nothing. So let it be old. A's is current, or it would list nothing.

1. **R has bound every process of B since its creation.** A has not revoked it: a revocation also kills all earlier offers, and only a record that has bound its author throughout is offered.
   No old disk of A has brought R back, because a recovery drops it. The witnesses have not revoked it: two majorities share a witness, which provably has its first decision.
   Each later disk of B either asked A and adopted R, or used a record at C, which B creates only after R is revoked.
2. **A's reply covers all that B has promised.** By rule 2, it covers the votes and acknowledgements from before R. Later, B has voted only for A, has won only with A's vote, and has counted toward no commit that A had not synced.
   So a target from A's reply is as good as one from all members.
3. **No earlier process of B counts again.** It is bound by R. A has synced B's new incarnation, and so refuses its messages and its revocation. The witnesses have decided on the claim. C need not know anything.

**Membership changes.** Every quorum of a successor of three voters has two of those three. Without A that is B and C, which rule 1 forbids. So A has the first change that commits, and then lists R under a membership that rule 4 refuses.
A learner that holds its own uncommitted promotion gets no vote from B. The author replaces the record after a learner is added or removed, and a removed holder's tombstone confirms a revocation.

**Splits.** A child that is forked at or below the parent's recovered index must recover, and any later one is trusted. By step 2, A has every committed entry, so that index covers every split that a lost disk has applied.
A replaced process applies no later one, because it takes entries only from A. A child inherits no record, and makes its own 2 s later.

**Snapshots.** A record is in the hard state, which a snapshot leaves alone. A snapshot can lower the holder's position only by entries that conflict with a commit. An accepted loss and a removal delete the records.

**Cold starts.** A replica that has finished by rule 4 has every commit, which is all that [the coverage rule](cold-start-time.md) assumes of one that is not recovering.

## Options

| Option | Verdict |
|---|---|
| Trust a restarted disk, as etcd and TiKV do | One old disk loses commits. |
| Demote the silent voter to a learner | The simplest. But the group stops if the holder then fails and the silent voter returns, which serves today. |
| Five replicas | In three zones, an outage leaves two thirds of the shards with three voters, and the same problem. |
| The first design: the author ignores the silent voter; witnesses store each record and each claim | Model-checked, not built. It is unsafe if a witness's and a member's disk are old during one exclusion, and a membership change must first revoke. It does cover a power loss of the witnesses, and a silent voter that returns from a reboot. |
| Witnesses keep their decisions in memory | A restarted witness would let a replaced process revoke. Binding a record to the witness's process fixes that, but then a restart of all processes can leave the author unable to revoke. |
| **The author requires the holder; a witness is a write-once register, bound to its continuity id** | Built. The promise does not depend on the membership, a witness stores nothing until a decision, and no witness's disk is trusted. |
| Also create a record at every clean stop | It would cover a voter that fails during that restart. But a rolling restart would then stop a shard whenever the holder fails. |

### Wrong guesses, found by reasoning

- **The holder can enforce its own sync.** A leader that commits with two followers before it holds the record, and is then killed, stores a delayed offer without that commit. The condition now travels in the author's acknowledgement.
  The leader keeps a second, monotonic match index, because acknowledgements can be reordered, and because those of a recovering replica precede its adoption of a record.
- **A bound follower may take entries if it acknowledges none.** A replaced process then applies a split that its successor takes for new. The model has this as a mutation.
- **An author may drop its record once it sees a later membership commit.** It can learn that from a leader that has never heard of its successor. Only a recovery drops such a record, and only if no holder lists it.
- **A reply can list the records when it is sent.** A removal after the request may not be durable by then, so the record could return although the author has not adopted it.

## What becomes weaker

The first version had four weaker cases. A review before the merge removed most of them.

| Case | Before records | First version | Now |
|---|---|---|---|
| Three servers stop cleanly one after another, and the first two start | Serves | Waits | Serves. A stopping replica sends a notice, and a record without witnesses needs evidence of a crash. |
| While C is down, A and B both get disks that have the records | Waits for C, which may repair or reveal the loss | Resumes, and can lose commits unnoticed | Waits for C. A recovering holder drops its records, which also replaces their confirmation by the author. |
| While C is down, A is replaced, and B's old disk reaches A's earlier process | Waits for C | The same loss | Waits for C. A's successor has revoked B's record at the witnesses. |
| The author is down while its holder is removed and erased, and its witnesses reboot | Rejoins | Waits for `trust-disk` | Rejoins after 3 s, by a recovery from all members. |

Preventing the second case is better than reporting it: C knows nothing of the commits during its absence, so it could often report nothing. Its price is that two overlapping reboots wait for C, as they always did.

These remain:

| Case | Before records | Now | Why |
|---|---|---|---|
| C returns, while A and most of B's witnesses are down or have rebooted | B and C serve | They wait for A or for `trust-disk` | The argument under Problem. A revocation at a rebooted witness was rejected: with an old disk there, it frees a replaced process. |
| No witness exists: C crashes, B stops cleanly, A stops or fails, and B and C start | The same | The same | B cannot tell a stopped A from one that is cut off and would accept a copy of B's disk. A record that expires would make promise 1 depend on clocks. |
| A is replaced, or bypassed by `trust-disk`, and no majority of witnesses hears of the revocation. Later C is down, and B's old disk reaches the A that still has the record. | Waits for C | Can lose commits | Closing it would make every recovery of A wait for B's witnesses. |

Still uncovered: two voters that fail within 2 s; a reboot within 2 s of a split, or with four voters; overlapping reboots of both running voters, or of one and most witnesses of either;
no witness, unless the absent voter crashed and the rebooted one stopped cleanly; and a silent voter that returns from a reboot after another has failed.

**Wrong guess.** Dropping and revoking the other record seemed free. But the author replaced its claimed record up to a second after its recovery, and a reboot of the holder in that second waited for C.
Three tests of reboots in turn failed. A recovering author now collects tickets in advance, and both records are renewed within a few syncs.

## Cost at 1,000 servers

Computed, for 4,000 shards and 12 replicas a server. While all voters answer, nothing is sent, stored or synced, except a stopping replica's 20 notices a second; a message costs a few more comparisons, and a leader's commit one more minimum.

| While a zone is down | Each of the 667 other servers |
|---|---|
| Creation | 12 own and 12 held records of about 60 bytes, each in one hard-state write |
| Steady state | Each replica sends two updates and one reply a second: 36 messages. Each loop polls 8 candidates five times a second: 80 messages with the replies, all inside the zone. Idle groups stay quiescent. |
| Connections | 16 more peers at most |
| A reboot | 36 claims, and new records on the 3 servers that it witnesses for |
| The zone's return | 12 revocations at holders and 36 at witnesses. A witness keeps its last 8,192 decisions, 74 KB, and writes them once for each batch. |

Choosing the candidates sorts the map's server ids five times a second on each loop, and only during an outage. A bound follower stops the leader from committing before its own sync, which one follower cannot do anyway.

## The model

[ExclusionModel.java](../experiments/ExclusionModel.java) searches all runs within these bounds. No commit is lost, no term has two leaders, and both conditions for splits hold.
`java -Xmx6g ExclusionModel.java rules 2,1,2,0,2,1,0,0` repeats the mutations and the last row.

| Terms | Entries | Records | Old disks, in turn | Also | Million states |
|---|---|---|---|---|---|
| 2 | 1 | 1 | 1 | A replaced process that still runs | 2.6 |
| 2 | 1 | 1 | 2 | | 1.6 |
| 3 | 1 | 1 | 1 | | 4.1 |
| 2 | 1 | 1 | 1 | A reboot of any voter | 13.0 |
| 2 | 2 | 1 | 1 | Snapshots | 7.0 |
| 2 | 1 | 1 | 1 | A learner's promotion into a joint membership | 7.0 |
| 2 | 1 | 2 | 1 | | 31.4 |
| 1 | 2 | 2 | 2 | | 25.8 |
| 1 | 2 | 2 | 1 | A replaced process that still runs | 44.0 |
| 2 | 1 | 2 | 2 | The first fault's process still runs, and C is absent throughout | 2.7 |

`rules` removes each of 16 rules in turn, and finds a counterexample for each, and for two old disks at once.

**Not checked:** more than two records; other combinations of the rows' features; any change after the promotion, and tombstones; the recovery after a holder's removal; reads; delayed replies to updates and to recoveries; a replaced process that is itself recovering.
A split is modelled only by its conditions on the parent, and the witnesses as one register.

## Tests

The model that wrote the first version also wrote most of them. A second model reviewed it, and made the changes above.

| Test | Covers |
|---|---|
| `ExclusionTest` | Old and empty disks, duplicates, splits, snapshots, membership changes and clean stops. In the first version, each of 13 planted bugs failed a case. |
| `OutageRebootTest` | A zone is down on 6 and 9 simulated servers, and each other server reboots in turn; clean stops; an outage that moves between zones. Every group has a leader within 5 s of each start. |
| The seed range `OUTAGES`, of `bin/simulate` and `bin/simulate raft` | Random sequences of those faults |
| `checks/bugs/recovery/reboot-during-zone-outage.py` | One reboot on six processes |

The first version also ran on nine processes with six reboots in turn, on four shared CPUs at idle priority. Every shard resumed 4.2, 3.9, 7.4, 5.6, 7.9 and 5.9 s after the process started, and 1.9 to 4.3 s after it listened.
**The target of 5 s was met only from the second point.**

**A storm that a seed found.** To renew a record quickly, an author without a token answered each update of its holder with its own. While both waited for a slow sync, they did so without end, and one of 150 seeds never finished.
It now answers only the first update after the holder's recovery.

`probekv check` once ended without a verdict beside the first version. It gave its restore a wall-clock time instead of the feed's timestamp, which had nothing to do with exclusions, and is fixed.
