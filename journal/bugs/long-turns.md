# A large commit cost its server the leaderships

**Found by** a model tester. A commit of 90,000 keys waited for their holder on a cluster that had just started. The holder and three bystanders
got `UNAVAILABLE` in two of three rounds.

**Cause.** Parsing, planning and queueing such a commit takes one turn of 500 to 1,000 ms in code that is not compiled yet, and the collector then pauses for
up to 280 ms. A loop sends no heartbeat during a turn, and the election timeout is 450 ms. No profile had a dominant method.

**Fix.** A loop that handles 20,000 keys in a turn, or 1,000 in one that has lasted 100 ms, writes an empty frame to its peers from inside the turn.
For 1 s they treat its silence like that behind a large message: followers start no election, leaders do not step down, and shards keep the locks of its transactions.
Earlier releases ignore an empty frame, so no message changed. The notice only lengthens timeouts, by at most 10 s in all.

**A second cause.** The script still failed in three of four runs. The blocked commit made the loop a bottleneck, so placement transferred the shard's leadership, which drops its locks.
A leader now declines a planned transfer while it has an unprepared transaction of about 3,000 locks, or 10,000 waiters. After 30 s it accepts.
Transfers for a replica's move, a shutdown or a bad disk are not affected.

| Rejected on paper | Reason |
|---|---|
| Spread the commit over several turns | About ten stages are linear in its keys, and a pause of the collector would remain. |
| Queue only for some of its keys | Two commits of the same keys on one shard could then deadlock. The coordinator's turn alone is too long. |
| A longer election timeout | Every paused leader would be replaced later. |
| Heartbeats from another thread | It cannot write to a loop's socket, so it needs its own connections and handshake. |

**Cost.** A server that is paused or cut off within 1 s of such a turn is replaced up to 1 s later. That includes the whole of a wait for 20,000 locks. A slow server can keep
the leadership of a shard with such a load for 30 s longer. A follower on 1.0.0 still starts an election.

**Not covered.** One stage or pause of over 1.4 s, or a pause of 450 ms before the first notice, still causes an election. A coordinator's stage of over 1 s still loses its transactions' locks.

**Tests.** `LargeWaitTest`, `PeerConnectionTest`; checks/bugs/deadlock/large-wait-drops-holder.py.
