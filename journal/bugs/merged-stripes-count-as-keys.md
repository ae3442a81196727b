# `status` counted keys in an empty store

- **Found by** a model tester. After four striped counters on eight shards were deleted, `status` showed exactly 28 keys, for good.
- **Cause.** A merged stripe [stays stored](merge-loses-stripe-credits.md), and the count took every stored entry for a key.
- **Fix.** The count reads the first 11 bytes of each value, and skips binary stripes. Their bytes still add to the size.
- **Remaining.** An estimate comes from file metadata, which cannot tell stripes apart. A stripe of cluster version 1 is a decimal, and counts until it is moved or merged.
- **Test.** `ShardSizeMonitorTest.countsAStripedCounterOnceAndAMergedStripeNever`.
