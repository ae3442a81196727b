# A timeout counted time from before its request had arrived

**Found by** CI's replay check, and then by two model testers. In one of three complete runs, an idempotent RESP transaction with a timeout of 71 ms got `TXN_TIMEOUT` after 68 ms by its client's clock.
The testers paused a server that had a contended key: `TXN.BEGIN TIMEOUT 500` then got `TXN_TIMEOUT` after 29 ms, and `LOCKTIMEOUT 500` got `LOCK_TIMEOUT` after 31 ms.

**Cause.** Every deadline starts from the loop's cached time, and that was read once, at a turn's first input. Three kinds of input arrive later than that:

| Input | Too early by |
|---|---|
| What a poll for urgent work reads within a turn | The turn so far, with any pause |
| The later sockets, and the messages of other loops, in a turn's first poll | The poll so far, in which RESP commands run |
| A RESP command, which runs before its poll ends | The same |

**Fix.** One rule instead of a change to each deadline: the cached time is never earlier than the arrival of the input at hand. Every poll ends by reading the clocks, and so does each read of a RESP socket.
Three users took the cached time for the turn's start, and now call `getTurnStartMicros`: `LongTurnMonitor`, `ExecutePacer` and `PlacementLeader`.
`IdempotentAttempt` subtracted two rounded times, which added up to 1 ms to the same rounding in `JobEntry`. It now rounds once, downward. A limit can still end less than 1 ms early.

**Not chosen.** Starting each deadline from the uncached clock needs a reading for every transaction and lock wait, in about twenty places, and the next new deadline would forget it.

**Safety.** A later time makes a command look younger, which matters for the commit window of an idempotent one. `PauseMonitor` sees the same later time, and so detects the pause that the stale time hid.

**Cost.** Two clock readings for each poll and each RESP read.

**Tests.** `ArrivalTimeTest`, on real loops. The scripts history/timeout-counts-earlier-pause and transactions/timeout-counts-from-before-arrival showed the bug before the fix, and hold after it.
