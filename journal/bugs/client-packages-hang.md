# The Python and Node.js clients hung, failed healthy payments, or ended their process (KB215, most of KB214)

**Found by** model testers. The scripts are in `clients`, except the last.

| Script | Cause | Fix | Result |
|---|---|---|---|
| `node-pool-deadlock` | Transactions held every connection, and each awaited a read that needed one. | Transactions, reads and waiting `execute` calls have a pool each. | 128 calls took 0.3 s instead of failing after 60 s. |
| `node-execute-behind-down-shard`, `node-pipeline-never-replaced` | Replies come in order, so one stalled `execute` or a dead connection delayed all later ones. | A pipeline with several commands and no reply for half of the failover timeout is closed, and each call resends on its own connection. That replaces the rule for timeouts of 10 s or more. | 0 of 400 and 0 of 589 failed, instead of nearly all. |
| `node-expired-certificate-crashes` | ioredis handles only a socket's first error. | A permanent listener. | 8 of 8 processes ended normally. |
| `python-fork-inherits-lock` | The child inherited a held lock. | Each process has its own locks. | Holds. |
| `reports/node-blocked-loop-fails-commits` | Timers ran before the sockets were read. | A timeout is checked after the next poll. | Held in 1 of 2 runs. The other, beside a build on the same CPUs, retried 16 of 6,871 transactions and failed none; it was not traced. |

**Cost.** A Node.js client can open three times as many connections. A payment behind a stalled one waits 0.5 to 1 s before it is resent.

**Tests.** The pool, the pipeline and the lock have tests in the packages. The socket's second error is a race that only its script shows, and that script is not in CI.

**Open.** `cut-off-server-attracts-calls`: a cut-off server keeps naming itself in `SLOTS`. An empty reply would make released clients keep their table, but a server knows only that it reaches no placement leader,
which is also true of all servers while that group is down.
