# Reads in a block ignored its unmerged writes

**Found by** a model tester who checked this release's fixes; 1.0.0 did not have it. After two adds without an int64 sum, a
block's `GET` missed its later `SET`, and `EXPIRE` wrote the stale value. A block with 48,000 such adds and reads stopped the
loop for over 10 s.

**Cause.** Two fixes met. One kept such writes unmerged in a second list. The other made plain commands apply a view's writes
themselves, to avoid copies, and did not know that list. Each read also copied it.

**Fix.** `BufferedKeyStates` applies both lists, each unmerged write once, and a view no longer copies them. There is no
cost.

**Tests.** `MergedAddsTest.readsOfABlockSeeItsUnmergedWrites`,
`CommandMemoryTest.blockAppliesEachUnmergedWriteOnceForAllReads`.
