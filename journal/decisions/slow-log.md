# The slow log joins a coordinator's phases with sampled lock waits, in the command

**Problem.** A model tester could not trace one slow payment. `contention` named a key, but only if the cause was a lock, and not for that payment.

**Decision.** A transaction keeps five integers from the time that its loop has cached, and its end compares one sum with the threshold. A fast one allocates nothing and reads no clock. A slow one
becomes a record in a ring of its loop. No message of a transaction changes, so its cost is the same at 1,000 servers; the command sends each server two requests.

| Part | Options | Choice |
|---|---|---|
| Lock waits, with key and holder | The shard could put them in its grant and vote. But a direct lock step bypasses the coordinator, an abort has no grant, and every such reply would need an envelope. A hook at the grant no longer sees the holder. | The tick that samples queues for `contention` also records each waiter. The command asks for the waits of the slow attempts' ids. The error is 12 ms for each wait. |
| Retries | The client could send its elapsed time, but a RESP client would have to do so itself. | A retry already inherits the first attempt's age, which is a timestamp. |
| Joining the waits of earlier attempts | By age. But two loops can issue the same one, and the log would blame the wrong holder. | Not joined. A slow attempt has its own entry with the same trace id. |
| The phase of a wait | The shard knows the call's type, but a withdrawn commit waits as a read. | By wait id: the coordinator records the first one of the commit. |

Waits of one request overlap, so the command takes the union of their intervals, and at most the phase's duration.

**Not attributed.** A wait for a permit appears under reads, and time in sockets before the coordinator not at all.
