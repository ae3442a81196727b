# A voter whose quorums must include one other voter can recover from that voter alone

**State: built, and not merged.** [The patch](../experiments/exclusion-records.patch) changes what protects acknowledged commits, so it waits for a test by somebody who did not write it.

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
   A witness makes one decision on a record: revoked or claimed, whichever comes first.
5. A recovering author adopts every record that a holder lists. A recovering holder accepts no update, and keeps only the records that their authors list.

The witnesses are three running servers outside the group, or one, with a majority outside the holder's zone. The record names each one's continuity id, so a witness that has rebooted decides nothing,
and the author replaces the record. Without a witness, only a server that is shutting down creates a record. That covers a clean stop in a cluster of three.

It replaces no mechanism. It replaces the operator's `trust-disk` in the common case, and is the third way for a recovery to skip a member, after that command and [absent learners](../bugs/absent-learner.md).

## Proof

Assume, as today, that a group has one old disk at a time. A replaced process that can still run counts as one. Witnesses may have any disks.

Let B finish by rule 4, with a record R that A lists. If B's disk is current, B has forgotten nothing. So let it be old, and A's current.

1. **R has bound every process of B since its creation.** A has not revoked it: a revocation also kills all earlier offers, and only a record that has bound its author throughout is offered.
   An old disk of A that brought R back was checked against B's list when it recovered. The witnesses have not revoked it: two majorities share a witness, which provably has its first decision.
   Each later disk of B either asked A and adopted R, or used a record at C, which B creates only after R is revoked.
2. **A's reply covers all that B has promised.** By rule 2, it covers the votes and acknowledgements from before R. Later, B has voted only for A, has won only with A's vote, and has counted toward no commit that A had not synced.
   If A has recovered meanwhile, that recovery has restored as much. So a target from A's reply is as good as one from all members.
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

| Case | Today | With the patch |
|---|---|---|
| The silent voter returns, while the holder and a majority of the witnesses are down or have rebooted | Serves | Waits for the holder or for `trust-disk`. `status` names both. |
| Three servers: C is down, B stops cleanly, A fails, and B and C start. This includes stopping them one after another, seconds apart. | Serves, if B and C kept their sync counters | The same wait. By the argument above, it is the price of resuming after the clean stop. |
| While C is down, A and B both get disks from that outage; or one does, while a replaced process of the other still runs | Waits for C, which may reveal the loss | Resumes, and can lose commits unnoticed |
| The author is down while its holder is removed and erased, and its witnesses reboot | Rejoins | Waits for `trust-disk` |

Still uncovered: two voters that fail within 2 s; a reboot within 2 s of a split, or with four voters; an author that reboots together with most of its witnesses, as in a power loss of a second zone;
a crash without a clean stop on three servers, or on four or five where the voter has no witness; and a silent voter that returns from a reboot after another has failed.

## Cost at 1,000 servers

Computed, for 4,000 shards and 12 replicas a server. While all voters answer, nothing is sent, stored or synced; a message costs one more comparison, and a leader's commit one more minimum.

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
Each row has one record. `java -Xmx6g ExclusionModel.java rules 2,1,1,0,1,0,1,0` repeats the mutations and the sixth row.

| Terms | Entries | Old disks, in turn | Also | Million states |
|---|---|---|---|---|
| 2 | 1 | 1 | A replaced process that still runs | 2.7 |
| 2 | 1 | 2 | | 2.0 |
| 3 | 1 | 1 | | 4.4 |
| 2 | 1 | 1 | A reboot of any voter | 14.5 |
| 2 | 2 | 1 | Snapshots | 7.4 |
| 2 | 1 | 1 | A learner's promotion into a joint membership | 7.6 |

`rules` removes each of 15 rules in turn, and finds a counterexample for each, and for two old disks at once.

**Not checked:** two records, which renewals and mutual records need; the rows' features in combination; any change after the promotion, and tombstones; reads; delayed replies to updates and to recoveries; a replaced process that is itself recovering.
A split is modelled only by its conditions on the parent, and the witnesses as one register.

## State of the tests

The model that wrote the change also wrote all of them. No existing test was changed, except that two seed batches gain seeds.

| Test | Result |
|---|---|
| `ExclusionTest`, 27 scripted cases with old and empty disks, duplicates, splits, snapshots and membership changes | Pass |
| 13 bugs planted in the code, one for each rule | Each fails a case. Two, in elections, passed until a case was added. |
| `OutageRebootTest`: a zone is down on 6 and 9 simulated servers, and each other server reboots in turn; a clean stop on 3; an outage that moves between zones on 4, 5, 6 and 9 | Pass. Every group has a leader within 5 s of each start. |
| `bin/simulate raft`, the new range `OUTAGES` | 300 seeds pass, with 1,808 sequences of outages and 6,114 replies that confirm a claim. |
| `bin/simulate`, the same range | 150 seeds pass. |
| The existing tests of the simulator's packages `raft`, `fault` and `placement`, with their seed batches | Pass |
| The two reproductions on processes: six servers and a reboot; three servers and a new container | Both hold, one run each. |

Those runs precede the rebase onto the single failure detector. The range then moved from 4*10^11 to 4.5*10^11, because it had taken over another range's seeds.
A second model read the change, ran nothing, and found no lost commit.

After the rebase, both new test classes pass again, as do `SchemaTest` and `LayeringTest`, and the modules `protocol` and `core` pass the linters. On processes, with all servers on four shared CPUs at idle priority, one run each:

| Run | Result |
|---|---|
| `checks/bugs/recovery/reboot-during-zone-outage.py`: nine servers, a zone down, six reboots in turn | Every shard resumes each time: 4.2, 3.9, 7.4, 5.6, 7.9 and 5.9 s after the process starts, and 1.9 to 4.3 s after it listens. **The target of 5 s is met only from the second point.** No restart without a reboot was timed for comparison. |
| `checks/bugs/recovery/container-restart.py`, and the two reproductions again | All hold. |
| `probekv check --servers 6 --seconds 25 --faults REBOOT_DURING_OUTAGE` | **It gave no verdict.** The rebooted server became ready, but the final restore refused its `--time`. `FeedCheck` passes the cluster's time, the option's was 198 ms later, and the backup covered 8 ms. The patch touches neither; the base commit was not tried. |

**Not run:** the whole simulated suite, 20,000 seeds, `bin/simulate restarts`, the process tests, the existing scripts of `checks/bugs`, the linters of the other modules, a rolling upgrade, and any timing of payments.
Scripts that stop three servers one after another, or that expect a wait after a reboot, may now behave differently.

An independent test should try first: old disks during a renewal, a duplicate of the holder, two recovering processes with one id, and a removal of the holder while the author is down.

## Design: one missing machine stops only its own shards after a power loss

Argued only: neither built nor modelled. [The cold start](cold-start-time.md) proves that this goal excludes "any two voters keep committing while all other servers are down". A lease from three servers gives that up always.
The idea of an exclusion record, a promise that is revoked at a witness before it is broken, gives it up only when the others fail at once.

1. **Lease.** Every 2 s, each server asks two others to save its time. It issues and acknowledges no timestamp more than 10 s above a time that three servers, itself included, have saved. It prefers its witness candidates, and tries all others if those are silent.
2. **Suspension.** A server that reaches fewer than five servers, itself included, asks two others to sync a *suspension* for it. From then on it needs no lease. It ends the suspension by first obeying the lease again, and then telling them.
3. **Cold start.** If the logs do not cover all shards, exactly one server of the merged maps is missing, and no report has a suspension, the time starts 10 s above the highest saved time. Otherwise today's rule applies.

Each timestamp is within 10 s of a time on three disks, or follows a suspension on three disks. One of those is missing and one may be old, so the third reports it. No wall clock is involved.
The missing machine's own shards wait for it, or use their exclusion records, and their timestamps are below the new time too.

| Point | Detail |
|---|---|
| What stops that serves today | Two servers that lose all others within one renewal, after 10 s. A cluster of four that splits into halves is the likely case, so clusters of three or four should stay suspended, and keep today's rule. |
| More missing machines | A lease from h servers allows h - 2. At 400 servers a power loss may well leave several, so h should grow with the cluster, to about 6. |
| A server that is in no answering map | A join must be saved by three servers before the newcomer counts toward a lease. |
| Upgrade | The rule may be used only once the map records that every server obeys the lease. |
| The 10 s step | It shortens TTLs and record deadlines by up to 10 s, unless the start waits that long. Power losses usually last longer, and then there is no step. |
| Cost at 1,000 servers | Two requests and replies for each server every 2 s, and one save of the `clock` file |
| To check first | `bin/simulate restarts`, whose two surviving voters must then either hold a suspension or stop |
