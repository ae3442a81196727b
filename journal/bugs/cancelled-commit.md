# A commit was sent after its future had timed out

A model tester called `commit().orTimeout(...)` on an asynchronous transaction whose read waited for a lock. The commit was sent 3 s later.

**Cause.** `commit()` returned a copy of the attempt's future, which nothing observed.

**Fix.** Completing that copy stops the attempt, as it does for a retrying call. `validateReads()` had the same mistake, and kept its locks.

**Cost.** One callback for each explicit commit.

**Test.** `ClientOutcomeTest.commitWhoseFutureIsCancelledBehindAPendingReadIsNotSent`.
