# Downtime and wrong clocks deleted unread commits and ended backups

Model testers found it on server processes. An outage longer than the retention expired the cursor of a consumer that was 100 ms
behind. A restart with later wall clocks deleted the whole feed, and ended a running backup's lease.

## Cause

Entries and leases aged by the cluster's time, which includes downtime and jumps at such a restart.

## Fix

Each replica ages them by its `RetentionClock`, which advances with the monotonic clock while the shard has a leader, and is stored with
each checkpoint. Shard time would not do, because it runs on without a quorum.

One shard's outage stops the whole feed, and the other shards cannot see that. So a subscription that has delivered everything it can
tells all shards that it is stalled. They log that, and their replicas stop the clock for 3 s. The same requests renew a backup's lease
on shards whose pages it cannot take yet.

A lease is renewed only once a minute, so it could end 59 minutes after its last read. It now lasts that minute longer.

## Cost and limits

Entries stay longer, within the same share of the disk. An upgrade or rollback restarts their ages. An idle recording replica
checkpoints once a minute. The report of a stall needs cluster version 2 and a new client.

## Tests

The three cases of `FeedRetentionTest` fail without the fix. `checks/bugs/history/wall-clock-deletes-feed.py`,
`outcomes/outage-expires-current-cursor.py` and `backup/lease-expires-during-outage.py` show it on processes.
