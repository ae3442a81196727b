# LOCK_TIMEOUT on a free key that needed a permit

**Found by** the model-written independent check; see [promise-check.md](../measurements/promise-check.md).

**Cause.** A call's deadline covered its wait for a permit, and its expiry was always reported as `LOCK_TIMEOUT`.

**Fix.** Every 100 ms the shard checks whether any hold conflicts with a deferred call. If none did at some check, the
expiry is `OVERLOADED`. Restarting the timeout at admission was rejected, since a plain command could then wait twice its
1.3 s. So was granting the free key at the deadline, which would admit a whole backlog.

**Cost.** None; the same check records the call's intents.

**Test.** `PermitTimeoutTest`.
