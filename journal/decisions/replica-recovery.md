# Recovery from an empty or old disk

## Problem

Raft assumes that a disk never forgets. In a preliminary study, the vote of a wiped MicroRaft
follower elected a lagging replica, and 1,000 committed entries were lost. An old disk is worse,
since nothing on it shows that it is old.

## Options

| Option | Verdict |
|---|---|
| Rejoin as a new member | Needs a leader, so it fails after a power loss everywhere. Misses old disks. |
| Vote only for logs as good as the best one reported | Safe and shorter, but votes before it has caught up. |
| Ask a majority | Unsafe: the candidate that got the forgotten vote may be the silent one. |
| **Ask all members, then catch up** | Chosen. It waits while any member is down. |

Without a leader, the member with the best log streams it with the leader's own `LogSender`.

## Wrong guesses, found by reasoning before they ran

- **A boolean "disk is proven current".** A server starts on an old disk, one loop syncs, and the
  process dies before another loop has saved its recovering flag. The next start looks proven. The
  storage layer now gives a continuity id, which each replica saves when it finishes recovery.
- **Asking only voters.** A learner may hold its own promotion, from the leader that lost its disk.
  So all members of the newest committed membership, and of every later one, are asked.
- **The same rule for new learners.** A dead server could then never be replaced. A learner accepts
  the statement of a leader, confirmed by a quorum, that it is only a learner.
- **A forked child is new, so it needs no recovery.** An old disk replays the split, and the child
  may have voted since. The parent remembers its last index at the end of recovery, and a fork at
  or below it recovers too.

## Planted bugs

Each was a temporary one-line patch, run against the named tests and seeds 10,000 to 10,499 of
`RaftSimulation`.

| Bug | Failing seeds | A test that catches it |
|---|---|---|
| Acknowledge before fsync | 70 | `entryDoesNotCommitBeforeAQuorumHasSyncedIt` |
| Vote while recovering | 5 | `replicaWithEmptyDiskCannotElectTheLaggingReplica` |
| Trust an old disk | 10 | `replicaWithOldDiskCannotElectTheLaggingReplica` |
| Keep the durable index after a truncation | 3 | `replacementEntriesAreNotAcknowledgedBeforeTheirOwnFsync` |
| Keep a lost disk's acknowledgements | 0 | `acknowledgementFromALostDiskCommitsNothing` |
| Keep a lost disk's vote | 0 | `voteFromALostDiskElectsNobody` |
| Commit an earlier term's entry by counting | 0 | `entryOfEarlierTermIsNotCommittedByCountingItsReplicas` |
| Ignore the recovery nonce | 0 | `repliesToAnEarlierRecoveryAreIgnored` |
| Vote in the adopted term | 0 | `recoveredReplicaHasNoVoteLeftInTheAdoptedTerm` |
| Keep a truncated membership | 3 | `truncatedMembershipChangeIsReverted` |
| Read without a quorum | 50 | `pausedLeaderServesNoStaleRead` |
| Skip range claims | 102 | `childRefusesSnapshotWhileLaggingParentOwnsItsRange` |
| Trust a replayed fork | 0 | `childForkedAgainFromAnOldDiskMustRecover` |
| Vote before fsync | 0 | `voteIsNotGrantedBeforeItIsDurable` |
| Count a recovering replica | 0 | `recoveringReplicaCountsTowardNoCommitAndNoRead` |
| Count an earlier term's reply | 3 | `acknowledgementFromEarlierTermCommitsNothing` |

The first round exposed three gaps in the tests:

- No seed of 500 caught an acknowledgement before fsync, because servers lost power only one at a
  time. Seeds from 10,000 also cut all power just after a commit.
- The nonce test passed with the bug. It now forces a recovery by a power loss, and asserts that it
  has replies to replay.
- No named test counted a recovering replica.

Half of the bugs escape 500 random seeds, so the named tests and large batches are both needed.
