# status named a waiting transaction as the blocker

**Found by** a model tester. A payment read a key, another transaction read it and stalled, and the payment's commit waited.
`status` named only the payment, and `transactions` listed it first.

**Cause.** Both counted a holder's own upgrade as a waiter. A shard also reported only its oldest blocker, and ignored
requests that waited for a permit.

**Fix.** Only other transactions count, including those with an intent. A shard reports its 16 oldest blockers, in an
ignorable component.

**Cost.** A larger status reply while locks are contended.

**Test.** `BlockerReportTest`.

## A blocker that began on another shard

A model tester showed that `status --check` passed while a transaction of 8 s blocked a payment. The age counted from the first request
at the blocked shard. It now counts from the transaction's start, so it also includes a retry's earlier attempts.
Test: checks/bugs/operator/status_ignores_old_blocker.py.
