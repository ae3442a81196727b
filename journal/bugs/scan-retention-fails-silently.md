# A scan's first page succeeded without its retention

The fault simulation's slow scans showed it, but only counted the failures. A model reader listed it as a bug.

## Cause

Only a leader's cache has the values that were replaced between a snapshot's timestamp and its retention. After a leader change or an
eviction in that interval, the shard dropped the snapshot and reported success. The scan then failed at the next restart.

## Fix

The shard reports that the snapshot is too old. Nothing has been returned yet, so the coordinator chooses a new timestamp and reads the
page again, up to 8 times. The first attempt did so only after a leader change, and seed 500061 still failed without one.

A snapshot that another request of the transaction has used cannot be replaced. The client guide's limit on the changes between the first
read and the retaining page still applies to it.

## Cost and tests

Each repetition holds one more pin on each shard until the transaction ends. `RetentionRetryTest` fails without the fix.
