# A resumed restore restarted TTLs

A load may be repeated: by `--resume`, by a server that takes over a range, or by a retry after a timeout. Each repeat started its
keys' TTLs again, so a key that had expired meanwhile returned. Release 1.1.0 wrote each key once, in a transaction with a counter.

The missing rule: **a request that may be repeated must have the same effect at any time.** A relative TTL does not.

| Option | Assessment |
|---|---|
| Skip the keys that exist | An expired key does not exist. It also costs a read for each key. |
| Each shard records the last loaded key of each range | Equals 1.1.0, but a range's batches must apply in order, and the state grows with the ranges. |
| The loader subtracts the restore's age, in cluster time | A delayed request still recreates a key, and timestamps can jump, which would shorten TTLs. |
| The shard logs its time at the first load with a TTL, and counts all loaded TTLs from it (chosen) | One number and one log record for each shard. The leader copies each load with a TTL once more. |

The start time survives a change of owner and a split, and ends with the write mode. The leader rewrites the TTLs before it logs them, so the
feed shows the real ones. It rounds up, so a key expires less than 1 ms after its exact time, and a later load finds no lifetime left.

A key that is loaded late now has less lifetime left than in 1.1.0, and may never appear. The documented bound is unchanged: it loses at most the
restore's duration. A standby's first copy uses the same loads, so its keys expire closer to the primary's.

`WriteModeTest` and `RestoreProcessTest` cover it.
