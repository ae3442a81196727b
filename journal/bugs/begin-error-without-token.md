# A retryable error of TXN.BEGIN had no token

**Found by** a model tester. A queued `TXN.BEGIN` got `ABORTED` without `RETRY` and a token, so its retry lost its age.

**Cause.** A refusal after arrival was encoded like any other command's.

**Fix.** It is encoded like a refusal on arrival. So is the abort of a delayed holder, where a model tester
found the same mistake afterwards. There is no cost.

**Tests.** `AbortReasonTest.everyAbortedBeginEndsWithItsToken`; checks/bugs/resp/begin-error-without-token.py.
