# A hint that waited in a socket survived `accept-loss`

A model tester found it in 1.2.0 (`leads/paused-server-credits-forgotten-stripe`). A server was paused while a stripe hint was on its way. The counter's base shard resumed empty.
The server then sent credits to a stripe that the base key had forgotten: the counter had 38 of 760.

**Cause.** A hint's lease starts at its arrival, so the wait of `accept-loss` for the leases did not cover it.

**Fix.** A hint is valid only in the cluster epoch in which it arrived. A server exchanges no message with another epoch, so it cannot commit with a hint from before the loss.
Starting the lease at the request would miss the hints that a leader broadcasts. The cost is 8 bytes for each hint.

**Test.** `AcceptLossTest.hintThatWaitedInAPausedServersSocketEndsWithItsEpoch` loses all five credits without the fix. The original script holds.

**That was not all.** A further run of the script still lost 1 credit of 120. The resumed server routes its first payment before it learns of the new epoch. That prepare is dropped, but was then resent in the new one.
So a transaction that began before its server learned of a loss now prepares nothing afterwards: it fails with `UNAVAILABLE`, and a prepare that is due for a resend becomes a cancellation.
That also covers its reads of lost values. `creditThatWasRoutedInALostEpochIsNotResentInTheNext` shows it. Sending even a first prepare as a cancellation was shorter, but the simulator's vote checker refuses a vote without a prepare.
