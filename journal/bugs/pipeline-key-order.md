# Pipelined transactions overtook earlier reads

**Found by** a model tester. A `TXN.GET` returned the value that a later `TXN.EXEC` of its pipeline wrote. A `TXN.BEGIN
IDEMPOTENCY` passed the `TXN.EXEC` with that key, and made it abort.

**Cause.** `KeyQueues` omitted the keys of reads with a token, and the idempotency key of `TXN.BEGIN`.

**Fix.** It lists both. `TXN.SCAN` had the same mistake. Its keys are unknown, so a new transaction waits for every earlier
scan.

**Cost.** Such commands no longer overlap.

**Tests.** `PipelineOrderTest`; checks/bugs/resp/pipeline-common-key-order.py.

## A commit's record

A model tester pipelined `TXN.COMMIT` and a `TXN.BEGIN READONLY` that read its idempotency key, and got `OK` and nil. The command does not name that key, so it
was in no queue. It now is if the connection's loop owns the token, as when the transaction began on that connection. Another loop knows only the token, and
a second model tester got nil there in 10 to 15 of 50 rounds. A read-only `TXN.BEGIN` with keys now waits for every such commit, as for a scan, and delays the new transactions
behind it. Commands that lock the key need no wait, because the commit holds that lock. Making them wait too would serialize a pool's shared connections.
`ExecOutcomeTest` covers both cases.
