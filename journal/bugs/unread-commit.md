# A commit stayed unread for 28 s

**Found by** the simulation in journal/decisions/resp-stalls.md, and shown on real processes by a model tester: a holder pipelined
200,000 writes, every second one to its locked key, and then its commit.

**Cause.** Each refused write ended a batch, so the others committed one at a time. They also renewed the stall budget, and a
key that had aborted one write never aborted a holder.

**Fix.** A batch now skips refused writes, which have no effect. That helps the holders of any connection. Also, once plain
writes' lock waits have kept input unread for 600 ms, the idle holders that the connection's loop owns, and whose latest
command it sent, are aborted. In the simulator the lock is held for 1.5 s, or 2.7 s by another connection's holder, against
2.8 s without blocked writes.

**Cost.** A bulk load that keeps meeting another client's lock aborts its own connection's holders.

**Tests.** `UnreadCommitTest`; checks/bugs/deadlock/ has the case on real processes.
