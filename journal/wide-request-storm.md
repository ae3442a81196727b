# Wide requests made the detector saturate an idle cluster

**Found by** a model tester. 60 requests for 3,000 of 20,000 keys caused about 2 million shortcuts, 3 s without any reply,
dozens of lock timeouts, and unrelated payments of 7 s.

**Cause.** Every stalled lock and waiter cost a shortcut in each period, unless another lock had exactly the same members.

**Fix.** A shard reports a lock, and links a waiter, only if that adds a pair of waiter and holder. A reorder therefore applies
to all keys of its pair. A probe through a transaction with over 64 waiters is charged for them.

**Result.** The same burst on three server processes causes 10,000 to 18,000 shortcuts and no lock timeout. The longest time
without a reply is 0.4 s (1.2 s on cold JVMs), and payments take at most 0.1 s.

**Cost.** None measured. A shard still visits each waiter locally, once a period.

**Test.** `OverlappingRequestsTest`.
