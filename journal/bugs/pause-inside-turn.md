# A pause inside a loop's turn let a payment apply twice

A model tester paused a server for longer than a record's TTL, just as it handled resends. Up to 96 of 200 payments applied twice,
through `TXN.EXEC` and `TXN.BEGIN IDEMPOTENCY`, also in a healthy cluster.

**Cause.** A loop caches its time for a turn, but expiry reads the current time. After a pause inside a turn, the record had therefore expired
while the request's [deadline](../decisions/record-deadline.md) had not. The expiry's timestamp also raised the coordinator's hybrid clock, from which the
next request of that turn counted its whole window.

A pause of 250 ms also gave a write that arrived during it an earlier timestamp than a write that had been acknowledged 200 ms before.

**Fix.** Timestamps come from the uncached time. A window starts no later than the turn's start, and its end is checked after the record has been read.
That applies to a shard's prepare, to the coordinator's stored decline and to a token's first read.

**Cost.** One clock reading for each timestamp.

**Tests.** `PausedPaymentTest`, and in `checks/bugs/outcomes`, `pause-within-turn-*.py` and `short-pause-reorders-commits.py`.
