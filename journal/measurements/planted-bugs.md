# Can the checks fail?

## Problem

The first 14,000 seeds of a new Raft and commit protocol gave no wrong answer. Either the code was right or the simulation was weak.

## Method

Seventeen bugs were planted one at a time in a scratch copy. Each ran against seeds 1 to 300 and the scripted scenarios in `io.probekv.sim.commit`. The unpatched copy passed both.

The simulation was weak. Ten bugs passed all 300 seeds, including voting with an empty disk and trusting an old one. Such a bug matters only if two replicas commit alone, one of them loses the data, and the other is unreachable at the next election. Independent faults almost never line up like that.

So negative seeds now mix in sequences that build those situations around one shard (`FaultSequences`). Positive seeds were left unchanged. Nine of the bugs then ran against seeds -100 to -1; a dash means not run.

## Results

| Planted bug | Failing seeds of 1 to 300 | Of -100 to -1 | Most frequent reports | Scripted scenario that fails |
|---|---|---|---|---|
| A follower acknowledges before its fsync | 1 | 20 | leader completeness, stale read | none |
| A leader counts its unsynced log | 0 | 6 | leader completeness, stale read | none |
| A recovering replica votes, also with an empty disk | 0 | 69 | leader completeness, log matching, election safety | none |
| An old disk is trusted | 0 | 43 | leader completeness, state machine safety, log matching | none |
| An earlier term's entry commits by counting | 0 | 0 | | `entryOfEarlierTermIsNotCommittedByCountingItsReplicas`, a Raft scenario |
| A prepare skips the check of its lock token, which stands for the term | 78 | - | lost update, not serializable, partial payment | `prepareFailsAfterLeaderChangeLostItsLocks` and one more |
| An outcome is forgotten without the other participants' reports | 0 | 6 | acknowledged write lost, stale read | both `outcomeIsKeptWhile...` |
| A forgotten outcome is answered as a refusal | 0 | - | | `pausedCoordinatorDoesNotReadForgottenCommitAsRefusal` |
| A refusal logs no fence | 4 | - | partial payment | `fenceSurvivesLeaderChangeAndRefusesDelayedPrepare` and one more |
| A prepare below the floor is accepted | 0 | 10 | unwritten value, aborted write applied | `delayedPrepareIsRefusedAfterItsFenceWasCollected` and two more |
| A prepare omits its read locks | 1 | 0 | not serializable | `newLeaderRestoresLocksOfParticipantThatWasOnlyRead`, added for it |
| Reads skip the quorum round | 0 | 16 | stale read | `deposedLeaderServesNoStaleReadAfterPause`, once tightened |
| A new leader ignores the timestamp ceiling | 0 | - | | `successorWithSlowClockCommitsAfterServedSnapshot` |
| Snapshot reads do not wait for prepared writers | 251 | - | inconsistent reads, not serializable | `getSeesAcknowledgedCommitWhoseDecisionWasLost` |
| Snapshots assume that adds apply in timestamp order | 22 | - | not serializable, partial payment | none |
| Escrow ignores pending debits | 75 | - | floor crossed | none |
| A commit without writes leaves shard clocks unchanged | 0 | - | | `snapshotRespectsOrderThatTransactionWithoutWritesObservedUnderClockSkew` |

Raft's own scenarios ran only for the fifth bug; replica-recovery.md has their table.

The deposed-leader scenario first passed with its bug: the timestamp ceiling had expired during the pause, and raising it also needs a quorum. The scenario now sets the leader's clock back.

On real processes, `probekv check --seconds 45 --rate 500 --faults pause,partition` failed with the lock token bug in its one run: five lost updates, one dependency cycle and one balance mismatch. The other bugs were not tried there.

## What remains weak

Four bugs were caught by no seed that ran, only by a scripted scenario. Two of them concern timestamps under clock skew, so passing seeds say little about an unknown bug there. A sequence that holds a snapshot open across a failover with skewed clocks is the next one to add.
