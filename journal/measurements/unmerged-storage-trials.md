# Two storage changes that gained nothing

Both were built shortly before `5931ab18` and never merged. Their code and raw output were not kept, so this entry has only the conclusions, each from
short runs on a busy machine.

| Change | Expected | Found |
|---|---|---|
| Values with a TTL go to a column family of their own, so that merges of accounts do not rewrite them | Less CPU in `payments-production` | About 70% fewer merged bytes, and no measurable change in CPU a payment |
| A rebuilt replica ingests its snapshot as table files, instead of write batches | A faster rebuild | No measurable gain |

The first needs another store format, and the second another snapshot path. Neither is worth that without a measured gain.
