# `IFEQ` on an idempotency record

A model tester found that `TXN.EXEC refund IFEQ payment COMMITTED ...` was declined, although `GET payment` returned `COMMITTED`.

**Cause.** Only RESP replies converted a record to its outcome's name. The shard compared the stored bytes.

**Fix.** `Condition.Equals` also holds for a record whose outcome has the given name. The stored bytes still match, because the Java
client reads those. The outcome is decoded from the record's header, so a condition still copies only a prefix of a large value.

**Cost.** That prefix is 512 bytes longer than the condition, instead of 32.

**Test.** `LargeValueConditionTest.recordEqualsItsBytesAndTheNameOfItsOutcome`.
