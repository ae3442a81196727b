# Resuming a restore

`restore --overwrite` replaced the backup's keys and left all others. On a live cluster it reported success with old
balances beside new payment records. A plain `restore` did the same if an application wrote while it ran: an add to a
balance that was not yet loaded was replaced, and its counterpart stayed.

The missing rule: **a restore never replaces a key, and succeeds only if the cluster then equals the backup.**

| Option | Assessment |
|---|---|
| A marker key that names the file | Stops a live cluster, but not writes between an interruption and the resume |
| No marker; require that the cluster is a subset of the backup | A live cluster with only deletes since the backup passes, and gets its keys back |
| A marker with a position, updated every second | Misses deletes in the last second's keys |
| A cluster-wide restore mode that refuses applications | The strongest, but it is replicated state and a check on the commit path |
| A marker that counts the keys written, and a merge of a snapshot with the file (chosen) | Finds created, changed and deleted keys. No server change. |

Each batch reads its keys, writes the absent ones, and adds their number to the marker in the same transaction, so a
retry after an unknown outcome counts nothing twice. Expiring keys are not counted, because they may vanish by
themselves. The costs are a second shard in each batch and one scan at the end.

Format 1 stored expiry as a Unix time, and `restore` skipped keys by its own machine's clock. A clock that was ahead
dropped idempotency records. Format 2 stores the lifetime that remained at the snapshot, and a restore grants all of
it. Keys can therefore expire late by the backup's age. For format 1 the lifetime counts from the trailer's start time.
