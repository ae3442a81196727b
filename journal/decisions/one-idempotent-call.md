# A digest alone identifies a request, and its record can hold the result

**Problem.** A model tester rebuilt the retry of a paid order. Its history row held the time, so the retry got `IDEMPOTENCY_MISMATCH`, even with the
same `withRequestDigest`. The way out, `TXN.BEGIN IDEMPOTENCY`, costs a round trip, and its `DUPLICATE` has no payment id. "No funds" and "over the
limit" differed only in prose. A one-shot payment of the benchmark also wrote two keys where `payments` writes one.

**Decision.** `IdempotentRequest` creates, matches and decodes the record for `execute`, `TXN.EXEC`, `TXN.BEGIN` and `runIdempotent`. It replaces
`StoredOutcomes` and the rules in `RecordTerms`, `ExecuteCall` and the client's `IdempotencyKey`, so a record of any call now answers any other call
with its digest. The steps on the servers are `IdempotentAttempt`'s. `runIdempotent` still sequences its own steps, because its function runs in the
client; [final-declines](../bugs/final-declines.md) has the options. Its blocking and asynchronous forms share those steps, and every record that it writes is `IdempotentRequest`'s.
Running `IdempotentAttempt` for it on the server would need a new request, and the client's steps would have to stay for clusters that are not finalized.

| Question | Options | Choice |
|---|---|---|
| The stored form | A new component needs an envelope in every record, which `Header` and released clients would have to read. Storing only the caller's digest breaks a released promise: a repeat without a digest matches by its operations. | No new form. Without a result it is the released one with both digests. With a digest and a result it is `runIdempotent`'s, and no SHA-256 is computed. |
| Released Java clients | Their `execute` promises to compare the operations too. | An ignorable flag selects the new rule. A server drops it before finalization, when old servers compare the operations anyway. `withRequestDigest` sets it since 1.2.0. A separate method was tried afterwards, and withdrawn, because it refused the documented retries of programs written for 1.2.0. |
| The reply | Echoing the result costs 128 bytes for each payment, and a new variant an envelope. | `Ok` means "the stored result is yours". Only a repeat with another result gets `Values`, which released clients take as success. |
| The index of a decline | A component of `Failure` is lost in the record, which stores text. A prefix breaks programs that match the message's start. An index from the shard would change the vote. | The suffix `(operation N)`, found at the coordinator by matching the shard's message. |

Equal adds print alike, and only one of them may cross its floor, so `MergedAdd` returns the add itself. If the text fits different operations, the message has
no index instead of a wrong one. That is the case for two `IFEQ` of one key, and for binary keys that print alike.

Nothing here depends on the number of servers.
