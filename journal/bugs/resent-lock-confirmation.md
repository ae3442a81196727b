# A resent confirmation reported lost locks

With 400 ms between zones, a model tester got `UNAVAILABLE ... lost the transaction's locks` for every `TXN.DECLINE`, without an election.

**Cause.** The shard releases the locks at once, and answers after two replication rounds. The coordinator's resend, after 600 ms, found no transaction.

**Fix.** The leader ignores the copies of a confirmation that it has yet to answer. A copy after a lost answer still gets the retryable `UNAVAILABLE`.

**Cost.** One set entry for each commit without writes, while it runs.

**Test.** `PendingCallsTest.resentConfirmationDoesNotReportLostLocks`.
