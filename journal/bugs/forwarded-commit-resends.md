# A waiting commit was forwarded twice a second

**Found by** a model tester who read the code, and reproduced in the simulator.

**Cause.** A token's owner reported a running request only in answer to a resend, which carries up to 9 MiB.

**Fix.** It reports every 250 ms, at the cost of one small message each.

**Test.** `TokenFaultTest.forwardedCommitIsNotResentDuringItsLockWait`.
