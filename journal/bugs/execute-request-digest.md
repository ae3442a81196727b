# `execute` ignored its request digest

A model tester reused a key for a second order with equal operations and another `withRequestDigest`. Both calls succeeded, and one paid.

**Cause.** `TxnRequest.Execute` had no such component.

**Fix.** The caller's digest ends the record's payload. It is compared only if both sides have one.
Otherwise the repeat of a payment that 1.0.0 or `TXN.EXEC` had committed would get `IDEMPOTENCY_MISMATCH`, which means "not committed".

**First attempt.** It followed the operations' digest. Release 1.0.0 would take such a record for another request's, so servers dropped
the caller's digest until `upgrade finalize`, and a model tester showed the bug there. Release 1.0.0 does not compare the payload.

**Cost.** The record grows by twice the digest. A server of 1.0.0 prints it after the message of a repeated decline.

**Tests.** `ClientOutcomeTest.executeComparesRequestDigestsIfBothCopiesHaveOne`, `StoredOutcomesTest`, and
`checks/bugs/outcomes/unfinalized-execute-ignores-digest.py`.
