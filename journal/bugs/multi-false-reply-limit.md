# A reply of two integers exceeded the reply limit

**Found by** a model tester. A block with `DEL` of 200 values of 100 kB and one `INCRBY` got `ERR` for its reply's size.

**Cause.** If any command needed a value, the whole value of every key was read.

**Fix.** Such a transaction first reads the start of every value, which takes its locks or chooses its snapshot. It then
reads the longer values that are needed.

**Cost.** One more round for a block or batch that mixes both kinds of command and needs a value of 32 bytes or more.

**Test.** `LargeReadTest.blockReadsWholeValuesOnlyForTheCommandsThatNeedThem`.
