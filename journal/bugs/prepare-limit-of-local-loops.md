# The prepare limit throttled a shard's own server

**Symptom.** On twelve machines at 150,000 a second, a zone's return failed 3,476 payments with `OVERLOADED`, and the first ramp 835.

**Cause.** `load_refusals_total` attributed 37,456 refusals of one server to the prepare limit, and 704 to the start rate. Most other servers had under 100 in those 10 s, so that server refused commits to its own shards.
Its catch-up traffic raised its queueing delay above 20 ms at times.

The least limit divides 512 prepares equally among all loops, which gave each of 72 loops seven. Only the shard's own loop was exempt, because its clients came there. Since
[shared connections](../decisions/packet-budget.md), a client of seven or more servers reaches any loop of the leader. Five sixths of a shard's own transactions therefore had 35 prepares together, where they need over 60 without any delay.

**Fix.** The loops of the leader's server divide 512 among themselves. A shard's least total therefore at most doubles, at any cluster size.

**Test:** `PrepareShareTest` checks the limits. The simulated fleets have one loop a server, and so cannot show the fault. **The gain was not measured.**

## Open: a constant delay counts as a queue

A delay of 100 ms on three of the twelve servers failed 27% of the payments for its 10 s. Those servers reported a queueing delay of 150 ms after 4 s, and 67 ms after 9 s, since the baseline rises by only 16 ms a second.
The start rate and the prepare limit then refuse most of their work, which cannot shorten that delay. Three slow servers of twelve are also too many for a verdict.

A faster baseline, and no network delay in the start rate, [both made real queues worse](../decisions/congestion.md). An untested option is to let the prepare limit alone, as a window, answer the network's delay. `OpenFleetBugsTest` shows the fault.
