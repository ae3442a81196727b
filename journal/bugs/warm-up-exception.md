# An exception in the warm-up stopped the server

- **Found by** reading, in the [design review](../decisions/design-review.md). No such exception has been observed; the test injects one.
- **Cause.** The warm-up's in-memory nodes ran on ordinary loops, which halt the process after any exception.
- **Fix.** Those loops share no state with the server, so their exceptions now end only the warm-up, with a warning. An `Error` still halts.
- **Test.** `WarmUpClusterTest.exceptionOnANodesLoopDoesNotHaltTheProcess`.
