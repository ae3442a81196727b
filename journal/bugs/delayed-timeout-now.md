# A transfer's paused target deposed the leader after the timeout

- **Found by** a model tester, from reading, and reproduced in the simulator.
- **Cause.** `TimeoutNow` is valid for its whole term. A target that resumed seconds later campaigned without a pre-vote, although the
  leader had abandoned the transfer and was serving again.
- **Fix.** A replica ignores the request after a gap of 300 ms in its leader's messages, and for one more heartbeat interval. The gap is
  measured by the clock, because ticks stop during a pause. A leader that still transfers repeats the request after each reply.
- **Cost.** A transfer just after such a gap takes up to 200 ms longer.
- **Test.** `SlowPeerTest.transferTargetThatWasPausedBeyondTheTimeoutDeposesNoLeader`.
