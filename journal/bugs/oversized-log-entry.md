# With the feed on, a valid transaction stopped its shard

Two model testers found it on server processes. A transaction read 9 MiB of keys and added to 100,000 counters with a TTL. Its log
entry had 34 MB, no follower accepted the frame, and the leader resent it without end.

## Cause

The feed's description repeats each such add as a put, in the same entry as the prepare. `CommandLog` proposed any size.

## Fix

`CommandLog` divides every entry of over 16 MiB between its commands. The transaction limits keep one command below the frame limit.

A description can now be committed without its prepare. A new leader therefore withdraws such descriptions before it logs anything
else, so that a resent prepare does not get a stale one. No format changes, so it also works before `upgrade finalize`.

## Tests

`LargeEntryTest` fails without the fix. `checks/bugs/client/feed-oversized-log-entry.py` and `backup/oversized-entry-during-backup.py`
show it on processes.
