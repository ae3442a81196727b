# A cycle of permit waits was invisible

**Found by** a model tester. Two transactions requested the same two keys on two shards while the permit pool was full.
Each got one key at once, and waited 9.6 s for a permit for the other.

**Cause.** A deferred call was admitted early only when one of its transaction's locks had a queued waiter. Here both
waiters were deferred, so neither lock had one.

**Fix.** A call that has been deferred for 100 ms records its locks as intents. Their holders are then reported as
blockers, which admits their own deferred calls. That needs no answer from the pool, so it also works while the pool's
leader is paused. Admitting every holder after a timeout was rejected: any request with one uncongested key would bypass
the permits.

**Cost.** One table lookup per deferred key every 100 ms.

**Tests.** `UnqueuedWaitTest.twoPermitWaits`, and `PermitCycleTest`, in which the oracle's graph of requests reports the cycle
without the fix. 1,000 random seeds did not show it.
