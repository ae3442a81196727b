# TLS handshakes of RESP connections blocked the loop

A model tester killed a server and opened 800 connections to each survivor. A `SET` on an established connection took 5 to 7 s, and so did a deadlock.

**Cause.** A handshake takes about 6 ms on the loop, and one turn served every ready socket.

**Fix.** `HandshakePacer` holds a connection's input until its handshake may take a step. Steps run in batches of at most 25 ms and one step, with a turn between them.
The oldest connection goes first, so that the 10 s timeout discards little work. In the tester's script, all 1,600 handshakes complete, the slowest `SET` takes 0.1 s, and the deadlock 0.2 s.

**Rejected.**
- An executor for the engine's tasks: `SslHandler` buffers input without a limit while a task waits, and that input has no age.
- One step per turn: a loop with turns of 20 ms would complete 25 handshakes a second. A batch may now last as long as it has waited.
- A first draft did not date the commands that wait in the socket behind a held handshake, so a payment could have looked new and applied twice.
  `InputBacklog.recordReadDelay` dates them, for delays of 50 ms or more.

**Cost.** Under load, handshakes get about half of a loop's time, so more of a large burst reach the 10 s timeout and must reconnect.
For 1 s after a delayed handshake, input counts as old as that delay.

**Not changed.** The main port's handshakes run on the acceptor's thread. A server's own dials run on its loops, at most one per peer and loop.

**Tests.** `TlsChannelTest.handshakesRunInSeparateBatchesOldestFirstAndReportTheirDelay`, `InputBacklogTest.inputBehindADelayedHandshakeDatesFromTheStartOfTheDelay`.
