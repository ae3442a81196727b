# SIGTERM aborted open transactions

**Found by** a model tester. 17 of 60 transactions that committed 500 ms after a server's SIGTERM had lost their locks.

**Cause.** The leadership transfers started at once, and a transfer waits only 100 ms for lock holders.

**Fix.** A loop starts its transfers once the unprepared holders from before the signal have ended, or after 3.5 s. A longer
drain of each transfer was rejected on paper, because it defers every new lock request on the shard.

That left transactions of other servers that first lock there after the signal, and a second model tester lost those under steady
load. A shutdown's transfers now drain for 1 s instead of 100 ms. They cannot drain until the 5 s end: the detector does not see
a deferred request, and a first request can hold locks on other shards, so the drain's timeout is what breaks such a cycle.

A third model tester then lost transfers that lock two of the server's shards in two requests: each drain deferred, after 20 ms, the holders that
the other awaited. A shutdown now admits lock holders for 500 ms.

That only moved the cycle to 500 ms, as a fourth model tester showed with transfers that first lock another server's key. The loops now share the set of
transactions that a drain awaits, and admit those until the end. Other holders are still deferred after 500 ms, because the next leader lets them keep their locks.

That was a regression where one loop's drain starts much later than another's: the earlier drain admitted a holder just before its timeout. The loops now share the
awaiting drain's deadline too, and a drain admits the holder only if that leaves it more time than a deferral would.

**Cost.** With a slow holder, a stop takes up to 4.5 s longer, during which new transactions must use other coordinators.
In the last second, new locks on that shard wait.

**Tests.** `ShutdownTest`; checks/bugs/operator/sigterm_aborts_open_transactions.py, resp/sigterm-aborts-later-holders.py and deadlock/sigterm-drain-cycle.py.
