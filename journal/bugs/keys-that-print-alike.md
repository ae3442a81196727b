# A false `IFABSENT` that never got an outcome

Model testers sent a `TXN.EXEC` whose idempotency key and `IFABSENT` key differed only in bytes that are not UTF-8. Every copy
retried for 10 s, and got `OUTCOME_UNKNOWN`.

**Cause.** `Execution` identified the false condition by its message. It took the caller's condition for its own, and concluded that
the record had just been removed.

**Fix.** In that case it already holds the lock of the absent record. So it commits the operations again, without the record's
condition, and any failure is then the caller's. A reversible escape would have changed every message and report that has a key.

**Cost.** One more commit round for such a request.

**Test.** `ExecOutcomeTest.falseConditionOnAKeyThatPrintsLikeTheIdempotencyKeyIsDeclined`.
