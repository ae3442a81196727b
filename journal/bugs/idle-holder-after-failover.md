# A commit passed an idle lock holder

**Found by** runs of all bug scripts. In two of three, `core/expiry-stops-for-restored-prepare` failed its set-up: the commit that
waited on shard 2 succeeded, although only shard 1's leader was killed.

**Cause.** The script was wrong. All of its clients use the server that leads shard 2, so the balancer moves that leadership
about 1.5 s after the lock is taken. A transfer aborts idle holders, as documented.

Fifteen runs printed the placement log, and let the holder commit if the waiter had.

| Transfer of shard 2 | Runs | Waiting commit | Holder's commit |
|---|---|---|---|
| None logged | 4 | Waits | |
| To the killed server, so it fails | 9 | Waits | |
| To a running server | 2 | `OK`, about 0.2 s later | `UNAVAILABLE`; the key has the waiter's value |

The transfer usually fails, which is why four earlier runs with diagnostics held.

**Fix.** The script passes `--no-balancing`; its workload and limits are unchanged. Six such runs logged no transfer.

**Such a holder cannot commit.** Its grant has a lock token, and a leader refuses a prepare or a confirmation of reads whose token
is not that of its own entry for the transaction. The tests are `LeaderTransferTest.idleLockHolderDelaysTransferOnlyBrieflyAndLosesItsLock`,
`CommitRecoveryTest.prepareFailsAfterLeaderChangeLostItsLocks` and `DirectLockTest.commitFailsIfDirectLockWasLost`.
