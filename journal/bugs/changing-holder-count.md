# One lock was two vertices

**Found by** a model tester. A ring of 100 transactions ended in `LOCK_TIMEOUT` while about eight readers came and went on
each of its keys.

**Cause.** A lock's id in shortcuts included whether it had over eight holders at that moment. Paths that named it at
different moments were not joined.

**Fix.** The id is fixed when the lock gets its first waiter or intent. A flag that may still rise was rejected: in a long
ring, some lock would change in every round.

**Cost.** A lock that gains many holders later keeps the rank of one with few.

**Test.** `ChangingHolderCountTest`. Its first version had 17 readers, and passed without the fix; 13, 15 and 16 fail.
