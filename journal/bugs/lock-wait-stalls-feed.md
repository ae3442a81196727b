# One commit's lock wait stopped the feed, backups and scans

Model testers found it on server processes, with no fault. While a commit on several shards waited for a lock, a continuous
backup saved no later commit, and scans of unrelated keys failed with `UNAVAILABLE` after 3 s.

## Cause

The commit is already prepared on its other shards. They knew only that it would commit at or after their own vote, so their
resolved timestamps stayed below it, and every scan waited for it.

## Fix

The commit timestamp is the largest vote, and the blocked shard has not voted. `QueuedPrepareTracker` sends it a timestamp, and
`QueuedPrepareReporter` logs that as its ceiling and lists its queued prepares. Those commit after that timestamp under any leader.
A read that chooses its snapshot accepts only the answer to a query sent after the read arrived, which proves that the writer
had not been acknowledged.

A feed that is turned on during such a wait lacked the prepare's description, and could start only after it. The leader now asks the
coordinator for it, and logs it late.

The first version still waited for prepares that a new leader had restored, which a model tester showed. Their old leader may apply the
outcome before it starts to retain a scan's snapshot, so the record that completes the snapshot now has their keys' values.

| Rejected on paper | Why |
|---|---|
| Withdraw every attempt that waits, as for adds | It gives up granted locks, so the last attempt must still wait to avoid starvation. It also hides waits from the deadlock detector. |
| Let a scan wait only for writers of its keys | It does nothing for the feed, a backup, or a read of a written key. |
| Let the blocked shard announce its waits | It costs messages and log entries under contention even without a reader. |

## Cost and limits

- While a reader is behind such a commit, each pair of shards exchanges two messages per 50 ms, and the blocked shard logs one record.
- An unanswered query is repeated to every replica. A model tester's reads waited while the placement group was down, because the map named a dead leader.
- The messages need cluster version 2.

## Tests

The cases of `QueuedCommitTest` fail without the fix. `checks/bugs/backup/lock-wait-stalls-backup.py` and
`history/scan-unavailable-behind-lock-wait.py` show it on processes.
