# A stopping leader attracted the transactions that it refused

**Found by** a model tester: 58 refusals over 3.6 s.

**Cause.** The server leads until its lock holders end, and the Java client kept returning to the leader.

**Fix.** After a refusal, a client loop prefers other coordinators for 5 s, which costs a network hop. It recognizes the refusal
by its message. Transfers per shard were rejected on paper, because one holder may lock every shard.

**Tests.** `ProbeKvClientTest`; checks/bugs/client/stopping-leader-refuses-begins.py.

**Two servers.** Two model testers stopped both servers of a zone, and got 38 refusals over 3.5 s. A loop kept one address, so each refusal
erased the other's. It now keeps a deadline for each: checks/bugs/client/stopping-zone-refuses-begins.py.

**Clients of 1.0.0** got 62 refusals over 3.6 s. The server now serves them until it starts to transfer its leaderships, which left 2 or 3 within 100 ms.
It recognizes them by their first ping, which requests no timestamp. The transactions that it begins meanwhile have sequences from 2⁴⁸, so that no loop waits for them as for earlier holders.

That was first rejected on paper, because a commit in flight at the exit gets `OUTCOME_UNKNOWN`, and that is its cost. But such a transaction has been open for over a second,
and would have lost its first lock in the transfer with any coordinator.

| Rejected from their source | Reason |
|---|---|
| Omit a stopping leader from replies | Each map refresh that follows no failure restores it. |
| Do not answer | They avoid the server only after a stall of 1 s. |
| Close their idle connections | A commit in flight would get `OUTCOME_UNKNOWN` at once. |

Tests: `ShutdownTest`; checks/bugs/client/stopping-leader-refuses-old-client.py.

**Balancing after a shutdown.** A model tester saw it abort 6 to 11 of 2,000 transactions of 0.3 s, as any planned transfer does. That is unchanged. The shutdown's drain of 1 s would save them, but
would delay new locks and hide cycles for that long in every planned transfer. Declining while any holder is slow would stop balancing for slow clients.
