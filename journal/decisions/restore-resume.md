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
retry after an unknown outcome counts nothing twice. The costs are a second shard in each batch and one scan at the end.

## Keys with a TTL

At first they were not counted, because they may expire, and their TTLs were not compared. A restore therefore succeeded after
an idempotency record was deleted or its TTL was changed. The missing rule: **only the restore's age excuses a difference**.

| Option | Assessment |
|---|---|
| Load them as persistent keys, compare, then set the TTLs | Writes most keys twice, and the second pass has the same gap |
| A receipt in each batch's slot, as record and clock | Exact, but at least one transaction and one more key for each of 65,536 slots |
| Compare each TTL with the restore's age, and count the keys by TTL class (chosen) | No further write for a key |

The age is the larger of two readings: the TTL that a marker key has used, and the wall clock. Either alone can be too
small, which would fail a correct restore; one that is too large only excuses more. The last comparison checks each key. The
one before a resume cannot tell a deleted key from one that is not loaded yet, so it uses the counters. A class spans a
factor of 2, so a deleted key with a TTL below twice the age may pass it. The resume then writes that key again.

Format 1 stored expiry as a Unix time, and `restore` skipped keys by its own machine's clock. A clock that was ahead
dropped idempotency records. Format 2 stores the lifetime that remained at the snapshot, and a restore grants all of
it. Keys can therefore expire late by the backup's age. For format 1 the lifetime counts from the trailer's start time.
