# SIGTERM aborted open transactions

**Found by** a model tester. 17 of 60 transactions that committed 500 ms after a server's SIGTERM had lost their locks.

**Cause.** The leadership transfers started at once, and a transfer waits only 100 ms for lock holders.

**Fix.** A loop starts its transfers once the unprepared holders from before the signal have ended, or after 3.5 s. A longer
drain of each transfer was rejected on paper, because it defers every new lock request on the shard. A transaction of another
server that first locks there after the signal still has 100 ms.

**Cost.** With a slow holder, a stop takes up to 3.5 s longer, during which new transactions must use other coordinators.

**Tests.** `ShutdownTest`; checks/bugs/operator/sigterm_aborts_open_transactions.py.
