# A stopping leader attracted the transactions that it refused

**Found by** a model tester: 58 refusals over 3.6 s.

**Cause.** The server leads until its lock holders end, and the Java client kept returning to the leader.

**Fix.** After a refusal, a client loop prefers other coordinators for 5 s, which costs a network hop. It recognizes the refusal
by its message. Transfers per shard were rejected on paper, because one holder may lock every shard.

**Tests.** `ProbeKvClientTest`; checks/bugs/client/stopping-leader-refuses-begins.py.

**Two servers.** Two model testers stopped both servers of a zone, and got 38 refusals over 3.5 s. A loop kept one address, so each refusal
erased the other's. It now keeps a deadline for each: checks/bugs/client/stopping-zone-refuses-begins.py.

**Clients of 1.0.0** are still refused. Accepting their transactions until the handover was rejected on paper: one that is open at the exit
would get `OUTCOME_UNKNOWN` instead of a retryable refusal. Their retrying calls move to another server at once, so only they would lose by it.
Omitting a stopping leader from replies was rejected from their source: each map refresh that follows no failure restores the leader, so the refusals would be fewer but last as long.
Not answering would make them avoid the server, but only after a stall of 1 s, and only on a connection without an open transaction.
