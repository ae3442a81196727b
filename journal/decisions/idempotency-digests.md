# What confirms a payment

## Problem

A format 1 value has no kind, and one with a record's form matched every digest. The plain value `Submitted` is such a value, a
string record of `ubmitted`, so `TXN.EXEC` replied `OK` and moved nothing. `TXN.BEGIN IDEMPOTENCY` had no digest at all, so a reused
key looked like a repeat.

| Option for a format 1 value | Assessment |
|---|---|
| It is never a record | A repeat of a payment from before the upgrade would lose its result. |
| A special case for `TXN.EXEC` | Leaves `runIdempotent` with a digest wrong. |
| It is a record without a digest (chosen) | One comparison serves every caller. Format 1 had no request with a digest, so no true repeat is refused. |

`DIGEST` stores its bytes as the Java client does, so a payment can be repeated through either interface.

## A token for a committed key

A cut-off leader answers the read of the record with nil. Confirming its leadership would cost every payment a quorum round, and
its commit is refused anyway. So the documents changed instead: a token proves nothing. `RespIdempotencyTest` gets such a token and
tries each way to end it, and the independent check's `LATE_REPEAT` rule repeats acknowledged payments.
