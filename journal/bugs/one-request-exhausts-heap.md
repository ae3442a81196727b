# One request exhausted the heap

**Found by** a model tester. A `MULTI` block that set 1 MiB and named the key 1,000 times in `EXISTS` stopped a server. So
did a read-only user's request with 30 million empty keys.

**Cause.** Each read of a buffered value cloned it. The decoder bounded a list only by the remaining bytes, and one byte
became 44 of heap.

**Fix.** Plain commands share the buffered array. A request on the main port may have 400,000 list elements in all, four
times the key limit. A larger one gets `ERR` before its list is allocated, and the connection stays open. There is no cost.

**Tests.** `CommandMemoryTest.blockDoesNotCopyAWrittenValueForEachRead`, `ElementLimitTest`;
checks/bugs/resp/multi-exists-heap.py and read-only-key-count-heap.py.
