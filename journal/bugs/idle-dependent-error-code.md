# An idle dependent got `UNAVAILABLE` when its writer aborted

- **Found by** a model tester, from reading. Two simulations showed it, and expected that code although the manual says `ABORTED`.
- **Cause.** The shard had no call to answer, so it only released the locks. The commit then found them lost.
- **Fix.** A leader remembers its last 4,096 aborted dependents, and answers their calls with `ABORTED`. Beyond that, or after a leader change, the locks count as lost.
- **Tests.** `EarlyReleaseTest.abortOfTheWriterAbortsEveryDependent` and `commitWithoutWritesFailsIfTheWriteThatItReadAborts`.
