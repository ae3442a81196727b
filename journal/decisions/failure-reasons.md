# A failure carries a reason id, and one function reads the texts of 1.1.0

## Problem

Programs matched on the message of a `Failure` to recognize a refused start, a starting or stopping server, a request that is too old for
its record, another cluster, another protocol version, an ended lease, and the own code of an idempotent call. Rewording a message would
have changed retries or routing without a compiler error.

## Options

| Option | Result |
|---|---|
| More error codes | Not built. A released client cannot read a new constant, and applications switch on the codes. |
| An enum component | Not built. A reader refuses a constant that it does not know, so no later release could add a reason to a reply. |
| An ignorable `int`, which `getReason` maps to `FailureReason` | Chosen. An unknown id is `UNSPECIFIED`. |
| Infer a missing reason in the constructor | Not built. The refusal of a protocol version would get an envelope, which the refused reader may not know. |
| Infer it in `getReason` | Chosen. `FailureTexts.inferReason` covers servers and peers of 1.1.0, and RESP errors in the benchmark. |

Servers keep the old texts, because clients of 1.1.0 match on them. A failure with a reason is about 8 bytes longer (calculated).
A shard's late refusal carries its reason in `Vote.Refused`. That is logged, but ignorable, because the text gives the same reason.
`getOwnFailure` now changes only the code, and keeps the whole message.

## What still reads text

| Place | Why a reason cannot replace it |
|---|---|
| `MergedAdd.restoreMessage`, and the test for an existing record in `IdempotentAttempt` | They need to know which operation was declined. A decline is logged as text, so that needs a new log format. Both compare with a message that the same code has produced. |
| `TargetErrors.parseRespError` | A RESP error is only text. |
| `ConditionAudit`, the simulator's `VoteChecker` | They are checkers. The first checks that the message names the key. |
| `ReplicaStatus` (`waitReason`), `ServerWaits` | They read a status line, not a `Failure`. Named states would replace that; not done. |
| `DiskSpace`, `RocksDatabase` | The texts are those of the JDK and RocksDB. |
