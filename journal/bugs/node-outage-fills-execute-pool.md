# Open: an unavailable shard fails a Node.js client's `execute` calls on healthy shards

**Found by** a model tester: `access/node-outage-fills-execute-pool`. It is a remaining case of [client-packages-hang.md](client-packages-hang.md).

**Symptom.** With 40 calls a second on a shard without a majority, 259 and 264 of 600 `execute` calls on healthy shards failed with `OUTCOME_UNKNOWN ... all 128 connections stayed in use`.
With one call a second none failed, and no `runIdempotent` call failed at either rate.

**Cause.** Every call of an abandoned pipeline resends through one pool. A call on the unavailable shard holds its connection for 10 s on each attempt, so about 4 a second fill a server's pool.

**Why it is open.** At its first resend, the client cannot tell a stalled call from one that was only behind it, so a separate pool for calls that have met an outage is not enough.
A short `TIMEOUT` on that resend would raise the threshold without removing it, and would end valid lock waits with a code that the retry rules treat as final. Neither was built.

**Test.** "stalled executes that fill their pool fail no other" in the Node.js package is marked `todo`, and fails with the same error.
