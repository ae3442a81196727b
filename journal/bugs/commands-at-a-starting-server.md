# Plain commands took 3 s at a starting server

**Found by** a model tester, in 40 of 207,551 commands on saturated CPUs. A stock client resends after 2 s, so a write could apply twice.

**Cause.** A loop opens its replicas in one turn, which took 0.3 to 0.7 s beside a test suite. No timeout fires during it. A command that was retried
before that turn, or that arrived in it, had its 1.6 s in addition.

**Fix.** A server that has not started fails a plain command at once. It counts as started only after the loop has read the input of that turn, so such a command never runs.

**Cost.** A plain command no longer waits for a start that is under 1.6 s away.

**Limit.** The error still arrives only after the turn. A process that gets no CPU for 2 s cannot answer within 2 s.

**Open.** A model tester got the reply to a `TXN.EXEC` with `TIMEOUT 50` after 0.9 s, from a server that opened 192 replicas on one CPU. The reply was true.
Failing the command at once, like a plain one, would not help a command that arrives during the turn, and in one run a later turn was as long.

The first guess, that the replicas' disk reads fill the turn, was wrong: 12 replicas took as long as 192. The time went into loading and linking classes.
So a server now commits one transaction on an in-memory cluster before its node starts. A new cluster skips that: doing it at every start cost CI about a second of CPU for each server. On one CPU of a busy machine:

| Before the start | It takes | The start turn, 12 and 192 replicas | The slowest reply, 12 and 192 replicas |
|---|---|---|---|
| Nothing | | 408 and 239 ms | 829 and 782 ms |
| One isolated node, on a busier machine | Not timed | Not timed | 204 to 426 and 440 to 759 ms, in four runs each |
| **Three nodes and one commit** | 0.8 to 0.9 s | 22 and 73 ms | 86 and 306 ms; 187 and 440 ms |

That turn still grows with the number of replicas (KB178). **An attempt that was undone** let a server with a saved membership bind its RESP port only after it. A refused connection
proves that nothing was sent, and a client can fail over at once. A server without a membership has no replicas to open, and listens from the start, so that it can name `probekv init`.

| `resp/exec-timeout-at-starting-server`, on a busy machine | The slowest reply of each run | When |
|---|---|---|
| The port is bound first | 315, 418 and 437 ms | In both timed runs, 418 ms in the start turn. The 437 ms came just after it. |
| **The port is bound after the start turn** | 172, 245 and 462 ms | Each during the warm-up, which shares the one CPU with the loop and the compilers |

Splitting the start turn was not tried: the loops' replicas share state, and start behind one barrier. The cost is that a restart reports a RESP port that is in use
only after it has read its data, and that `/health` answers before the port does.

It was undone because `cluster start --server` then returned before the port accepted connections, which failed a script in the next full run and would fail users' scripts too. The gain was small.

A server without enough CPU time can also exceed the limit of 300 ms, so the script stays an expected failure. `history-replay` allows 750 ms more, and has few replicas.

**Tests.** `StartingServerTest`.
