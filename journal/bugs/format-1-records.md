# Values of disk format 1 confirmed payments

A model tester stored `Settled` under `order:1` with build `eea03ff`, and upgraded. `TXN.BEGIN IDEMPOTENCY order:1` then got
`DUPLICATE` for a payment that never ran, and `runIdempotent` returned `ettled`.

**Cause.** Format 1 stored a record as a type letter and a payload, without a kind. Any value of that form counted as a record.

**Fix.** Nothing can tell the two apart, so such a value neither confirms a request nor lets it run. A request without a digest gets
`OUTCOME_UNKNOWN`, whose message says that the outcome cannot be determined. `IDEMPOTENCY_MISMATCH` would be wrong for a true record,
since it means "not committed". Requests with a digest keep that code, because format 1 had no such requests.

**Cost.** A repeat of a request that committed under format 1 needs an operator or the application to read the value.
Java clients of 1.0.0 decode records themselves, and keep the bug until they are upgraded.

**Tests.** `RespIdempotencyTest.format1ValueBlocksAPaymentButConfirmsNone` and
`IdempotencyTest.neitherAPlainNorAFormat1ValueConfirmsACall`. Both had asserted the wrong answer.
