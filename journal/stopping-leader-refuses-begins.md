# A stopping leader attracted the transactions that it refused

**Found by** a model tester: 58 refusals over 3.6 s.

**Cause.** The server leads until its lock holders end, and the Java client kept returning to the leader.

**Fix.** After a refusal, a client loop prefers other coordinators for 5 s, which costs a network hop. It recognizes the refusal
by its message. Transfers per shard were rejected on paper, because one holder may lock every shard.

**Tests.** `ProbeKvClientTest`; checks/bugs/client/stopping-leader-refuses-begins.py.
