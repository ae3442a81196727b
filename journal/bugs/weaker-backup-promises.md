# Promises of backup and restore that had become weaker than in 1.1.0

| Promise | Cause | Now | Cost |
|---|---|---|---|
| A superseded run writes nothing | With `--prefix`, the marker was outside the write mode, so it was an ordinary transaction after a check of the owner. | Every write mode covers the marker, and every write of a restore is a load. The second code path is gone. | One more prefix comparison for a locked key, during a restore of a prefix |
| `restore` succeeds only if the cluster equals the backup | The write mode excludes other writers, so the comparison was dropped. It had also guarded against a bug in the load. | A local restore reads each range back after its load. The mode keeps it unchanged from then on, so no second pass or counter is needed. | One scan, as in 1.1.0 |
| An older copy of a continuous backup can resume | The lease dropped what the backup had synced. | Only a standby and a backup in S3 confirm what they have saved. | A local continuous backup again keeps an hour of commits on the servers, in at most half of their free space. |

A restore from S3 does not read back: that would cost as much as a backup. It relies on the write mode, on each load's acknowledgement, and on loading
everything again after an accepted loss. Both kinds share the reader and the loader, so every local restore checks those.

The comparison lets a key lose as much of its TTL as the restore is old. The cluster's time alone would understate that age after a restart with slow wall clocks,
and every `--resume` would then fail. So the age is the larger of the cluster's and the command's.
