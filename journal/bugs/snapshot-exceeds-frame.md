# A shard with over 32 MiB of prepares or fences could not send a snapshot

- **Found by** two model testers. The follower closed the connection at each attempt: `frame length 36700984 exceeds the limit`.
- **Cause.** A checkpoint stores all prepares and fences in one value, and a chunk held only whole values. The simulator had no frame limit.
- **Fix.** A read of more than two chunks is sent in parts, which the receiver joins. The simulator fails on any message above the limit.
- **Rejected.** A key for each prepare and fence would change the stored format, and leave other values without a bound.
- **Limit.** Release 1.0.0 cannot read a part. At first the fix therefore waited for `upgrade finalize`; now only the division of reads that fit a frame does.
  A follower that still runs 1.0.0 can receive a larger value in no way, since it stores only whole values of one frame. Both ends hold the whole value on the heap.
- **Tests.** `SlowPeerTest.snapshotCarriesAValueLargerThanAFrame`, `checks/bugs/storage/snapshot-exceeds-frame.py`, `checks/bugs/core/shard-metadata-exceeds-frame.py`.
