# `execute` ignored its request digest

A model tester reused a key for a second order with equal operations and another `withRequestDigest`. Both calls succeeded, and one paid.

**Cause.** `TxnRequest.Execute` had no such component.

**Fix.** The record's digest is that of the operations, followed by the caller's. The second part is compared only if both sides have one.
Otherwise the repeat of a payment that 1.0.0 or `TXN.EXEC` had committed would get `IDEMPOTENCY_MISMATCH`, which means "not committed".

**Cost.** The record grows by the digest. Servers drop the digest until `upgrade finalize`, so a rollback meets no such record.

**Test.** `ClientOutcomeTest.executeComparesRequestDigestsIfBothCopiesHaveOne`.
