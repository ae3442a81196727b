# LOCK_TIMEOUT while free keys were loaded

**Found by** a model tester. The only transaction of a restarted cluster locked 3,000 keys with `LOCKTIMEOUT 5`.

**Cause.** The lock timeout ran while the keys were loaded from the store, before and after the lock requests.

**Fix.** A load suspends the timeout. It has its own limit, the lock timeout or at least 1.5 s, and then gives `OVERLOADED`.

**Cost.** A call can take its load time in addition to its lock timeout.

**Test.** `UncachedKeyTimeoutTest`.
