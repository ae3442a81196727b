# Two scripts failed by chance: one found a bug, and one raced the balancer

Both failed in one CI run, on a commit that had passed from a clean clone.

## `backup/superseded-restore-ends-lease`: a paused restore failed

The script pauses `restore --resume` when its comparison starts. In the failing run the pause began inside the transaction that deletes the
marker's cursor. The server ended that transaction after 30 s, and the restore exited with `TXN_TIMEOUT`. Nothing was lost, and another
`--resume` would have finished it.

That is a product bug: a pause may cost time, and every transaction of a restore is safe to repeat. `RestoreTransactions` now runs all of them, and repeats one
up to three times after its idle timeout. The script is unchanged. `RestoreTransactionsTest` fails with the same message without the retry.

Making `TXN_TIMEOUT` retryable in the client was rejected. An application's function that is idle for 30 s would then block its keys again and again.

## `deadlock/long-commit-wait`: a leader changed

All four replies were right, but the set-up requires constant leaders for 38 s. Six copies on three busy CPUs showed why they are not. A server that starts
late misses its first elections, and the balancer returns its share about 10 s later. Of the four copies whose logs were read, two had such transfers, and two had late elections from that extreme lack of CPU.

Any script that holds a lock 10 s after a slow start has the same risk.

| Option | Result |
|---|---|
| `--no-balancing` for every script | Rejected: scripts that need the balancer would pass without testing anything. |
| `transfer-leader` after each start | Rejected: it needs the cluster's credentials and version 3. |
| Wait until the metrics show balanced leaders | Chosen, for every `LocalCluster`. After a normal start it costs one request per server. |

This script also runs without balancing, since it forbids any leader change. Its limits, timing and workload are unchanged.
