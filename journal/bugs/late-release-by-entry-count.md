# The log asked for no release before its entry limit

- **Found by** a model tester, by reading. A simulated log confirmed it; no real cluster was run to 4 million entries.
- **Cause.** Entries were due early only by bytes. Small entries reached their limit first, where writes wait for the store's flush.
- **Fix.** A segment is also due once half of the entry limit follows it.
- **Cost.** Small entries cause up to twice as many forced flushes.
- **Test.** `SharedLogTest.releaseIsDueAtHalfOfTheEntryLimit`.
