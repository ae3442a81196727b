# Overwrites that the sampler missed filled the disk

**Found by** a model tester (`storage/unsampled-overwrites-fill-disk`), in the unreleased [bounded merges](../decisions/bounded-merges.md). With 2,000 small inserts for each overwrite of 1 MiB,
300 MiB of live data filled a disk of 1 GiB. No merge started, and writes were refused until a restart.

**Cause.** The estimate of garbage comes from about 300 samples in 10 s, which rarely included a large value. It stayed below the 1% that a merge needs, and a full disk takes no further samples.

**Fix.** A full disk trusts no estimate. It merges all runs if the store is 1% larger than the output of the last such merge. That replaces the same rule for a start alone.

**Cost.** A disk that fills with live data is merged once in vain.

**Open.** Such a load still fills the disk before its merge starts, so writes are refused meanwhile. Sampling in proportion to size would avoid that. Deletions of large values that the sampler misses
add too few bytes for this rule.

**Test.** `BoundedMergeTest.fullDiskStartsAMergeOfGarbageThatNobodyHasReported` timed out before.
