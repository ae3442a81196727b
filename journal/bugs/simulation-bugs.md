# Bugs found with the cluster simulation

The first 14,000 seeds found no wrong answer and two bugs.

| Bug | Check | Seeds | Cause | Fix |
|---|---|---|---|---|
| Followers kept outcome records for ever | Leak check | About 0.9%: 78, 102, 104, 326 | Outcomes are grouped at each replica's own checkpoints. A follower's group could span two collection rounds, and the second no longer listed a participant that only the first had needed. | The `Forget` record lists the shards that did not report, instead of those that did. |
| A server stopped with "the log lacks unapplied entry" | Exception in production code | 3892, 7076, 12145, 13922 | A read located its entries, the log relocated them and deleted the segment, and the read returned nothing. | The read is repeated. |

One more came from working out the checker's graph, before any seed ran. A locking transaction without writes did not advance the clocks of the shards that it had read. Under clock skew, the next writer could commit below a write that the transaction had seen, and a snapshot could order the two the other way. The lock confirmation now carries a timestamp. Planted again, it passes 300 seeds and fails `snapshotRespectsOrderThatTransactionWithoutWritesObservedUnderClockSkew`.

A kept seed stops reproducing its bug as soon as messages or timers change, so a scripted test is the lasting guard.

## A new leader aborted an acknowledged commit

Seed -4026880, the only failure in 206,000 seeds on `b62f64a` and `2863f53`. Two single-shard
transactions formed the end of a chain of early releases. Both were acknowledged, and the leader was cut off
before it logged their outcomes. The new leader restored prepares from a list taken beforehand. It committed
the first at once, then read the second's stale dependency on it, found no such transaction, and took that
for an abort. The old leader's check for conflicting outcomes caught it. Each prepare is now read again
when it is restored.

After the fix, 100,000 new seeds passed on `52d1ebf`: 50,000 from 5000000 and 50,000 from -6050000.

## The batch on `b141341`

100,000 new seeds passed: 12,000 from 21,000,000, 16,500 each from 31,000,000 and 32,000,000, 12,000 from -22,000,000,
10,000 each from -33,000,000 and -34,000,000, and 11,500 early-release seeds of each sign (2,500 from 1,000,023,000,000
and -1,000,024,000,000, and 9,000 from 1,000,035,000,000 and -1,000,036,000,000).

## A leader could not reach its own permit pool

Seed 7300142, while the wall clock guard was being added: the final read got `LOCK_TIMEOUT` on a free key. The leader of
the pool's shard sent its permit requests to the leader that its router presumed, a server that no longer had a replica.
Only a coordinator's search or a map change corrects that presumption, and the fallback to a shard's own pool excluded
the pool's shard. A leader now addresses its own shard directly. `ContentionAdmissionTest` scripts it.

## Random seeds missed a partial commit

The partial commit in [commit-attempts.md](../decisions/commit-attempts.md) needs a withdrawal that stays unanswered for over a second,
and a next attempt with other participants. Stronger checks alone did not find it. `VoteChecker` now requires that a vote
query goes to a participant of its attempt, and that no attempt is both refused and committed.
`SlowCoordinatorFaults` adds the delays and the load.

With `InDoubtResolver` from `f4baf18` on `2294d84`:

| Seeds | Checks | Failed |
|---|---|---|
| 500 from 250,000, without the new faults | All | 0 |
| 100 from 10¹¹ | All | 33, two of them among the 8 that run with the tests |
| 200 from 10¹¹ | Without `VoteChecker` | 29: missing receipts, unbalanced snapshots, a lost write and a stale read |

The event digests of 56 seeds from seven earlier ranges did not change.

## A duplicate reservation stopped a server

Seed 100000250687, one of 5,200, threw "is prepared, so only its outcome may release it". A prepare dropped the wait of a
resent reservation but left its waiter in the lock table, and `abortBlockingWaiters` then tried to release the prepared transaction.
The prepare now cancels that waiter too. A case of `InDoubtWaiterTest` throws the same exception without the fix. With it, that test, the seed,
300 other seeds and the process-level promise check pass.

## A scripted test for each failed seed

Each row of `failed-seeds.csv` names a scripted test, and `FaultSimulationTest` checks that it exists. The seeds still run.
To prove a test, its fix alone was removed from the current code. Of the 19 seeds above 620563 in the table, only 3 then failed.

| Seeds | Fault | Fix, and the part removed | Test | The test without the fix | Seeds that fail without it |
|---|---|---|---|---|---|
| 78, 102, 104, 326 | A follower kept outcomes | `08ebdb3`: `Forget` lists the silent shards | `followerForgetsOutcomesThatItGrouped...`, new | The follower retains 2 outcomes. | 102 |
| 3892, 7076, 12145, 13922 | A read raced with a relocation | `61b3bcd`: the repeated read | `readWhoseSegmentIsDeleted...`, new | The read is empty. | None |
| 1978, 2333, 4286, 4972 | A fast clock's fence stayed | `f4a7375`: a fence advances the clock | `fenceIsCollectedIfThePrepare...`, new | The fence remains after 90 s. | None |
| -4026880 | An acknowledged dependent was aborted | `52d1ebf`: each prepare is read again | `acknowledgedSingleShardChainSurvives...` | The key is 2 instead of 3. | None |
| 7300142 | A leader missed its own pool | `ab269c6`: it addresses itself | `leaderReachesItsOwnPool...`, extended | No grant in 30 s | None |
| 100000250687 | A prepare kept a waiter | `6757dbb`: the waiter's removal | `prepareRemovesTheWaiter...` | The seed's exception | None |
| 500000000096 | Two claims with one number | A logged claim replaces the other | `loggedClaimReplaces...` | The learner is stopped, in both cases. | None |
| 500000000348 | A child had no copy | `7afe1bf`: `createMissingReplicas` | `childWithoutAnyCopy...` | No server has a replica of it. | It fails. |
| 500000000850 | Only followers' maps had a split | `7afe1bf`: merging the members' maps | `lostSplitIsRepeatedIfOnlyTheFollowers...`, new | The child still recovers after 60 s. | None |
| 500000001941 | A later vote survived | `601592a`: `raiseToVote` | `survivingVoteThatIsLater...`, new | The seed's exception | It fails. |
| 620563 | The audit rejected a late commit | `3c7f0d9`: the replay ends at the final read | `countsUnknownOutcomeThatCommits...`, new | The seed's violation | It fails. |
| 621272 | A batch job gave up | `3c7f0d9`: no retry budget | `callsWithBoundedConcurrency...` | `OVERLOADED` | It fails, [with its schedule restored](../measurements/test-changes.md#the-independent-check-of-3c7f0d9). |
| 7850829 | Direct locks were dropped | `66359e8`: the refusal | `everyDirectLockAtAServer...` | Requests stay unanswered. | It fails. |
| 7254491 | The harness copied its copies | `66359e8`: one copy | `forwardedCopyOfADecision...`, new | The decision circulates. | It fails. |
| 7604847 | The harness threw for an address | `66359e8`: a refused connection | `clientUsesAnotherServerIfNoProcess...`, new | The seed's exception | It fails. |

Two tests that had been written with their fixes passed without them, because later changes hid the fault from their scripts.

- `fenceFromCoordinatorWithFastClockIsCollected`: a prepare now advances the shard's clock itself. The new test's prepare never arrives.
  Its first version passed without the fix too, because its read carried the fast clock to the shard.
- `leaderReachesItsOwnPool...`: a first lock now presumes a free permit. The test also requests a stalled key, which awaits the pool's reply.

The other lists of seeds:

| Seeds | Without the fix | Scripted test without the fix |
|---|---|---|
| The 14 of `RaftSimulationTest`, for the relocation | All pass, so their test no longer has that fault's name. | As above |
| Oracle `--large` 160, for multiplying joins | It fails. | `everyCycleAmongThreeGroupsOf1000...` was stopped after 170 s; it normally takes 3 s. The ring of 500 groups passes. |
| Oracle `--large` 72007, for upgrade storms | It fails. | `readersOfAnUpgradeStormNeedPermits` admits 10 readers instead of 4. |
| Oracle 29 | Not run: `414e635` rewrote the joins that `612a042` had fixed. | None is known. |
