# A hint that waited in a socket survived `accept-loss`

A model tester found it in 1.2.0 (`leads/paused-server-credits-forgotten-stripe`). A server was paused while a stripe hint was on its way. The counter's base shard resumed empty.
The server then sent credits to a stripe that the base key had forgotten: the counter had 38 of 760.

**Cause.** A hint's lease starts at its arrival, so the wait of `accept-loss` for the leases did not cover it.

**Fix.** A hint is valid only in the cluster epoch in which it arrived. A server exchanges no message with another epoch, so it cannot commit with a hint from before the loss.
Starting the lease at the request would miss the hints that a leader broadcasts. The cost is 8 bytes for each hint.

**Test.** `AcceptLossTest.hintThatWaitedInAPausedServersSocketEndsWithItsEpoch` loses all five credits without the fix. The original script holds.
