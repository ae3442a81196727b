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

## Many pairs

A model tester then sent 500 requests of 300 keys. Few pairs repeat on a shard, so that still caused 2 million shortcuts, 145 to
297 lock timeouts, and payments of 4 to 6 s.

For 800 ms after a shard has confirmed an edge of a wide request, it now reports only the 1,500 pairs of the oldest wide
requests. Two runs had 0.5 and 0.65 million shortcuts, no lock timeout, and payments of at most 1.8 s. **This is a partial
fix:** cycles among younger requests wait for their turn, and can exceed 2 s. A dense graph without cycles is not limited.

A first version kept the limit only while the pairs fell by a quarter in 800 ms. They fall more slowly, so it changed nothing.

## Cycles through a queue's order

With `--large`, the oracle now checks these too. In 2 of 120 seeds, both on 50 ms links, one lasted over 2 s, up to 4.2 s. In the
seed that was traced, the inherited ages of both members kept falling, so the waiter that had to go first did not stay ahead.
Discarding an age that returns to one of its donors was worse: 19 of 50 hard seeds had a cycle of 1.4 s, instead of 11.
This remains open.
