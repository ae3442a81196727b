# A withdrawn writer's uncommitted value stayed readable

- **Found by** a model tester, from reading. Reproduced in the simulator with an injected withdrawal, not on processes: a locking read returned the aborted value.
- **Cause.** A withdrawal aborts an early releaser wholly. It recognized one by a flag that is cleared when a stalled writer takes its locks back, although its writes stay listed.
- **Fix.** It also asks whether the writer has listed writes.
- **Test.** `EarlyReleaseTest.withdrawalOfAStalledWriterRemovesItsWrites`.
