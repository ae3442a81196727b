# One poll without a majority made `restore --time` refuse an hour

- **Found by** a model tester, with one clock an hour ahead and another server down for 3 s.
- **Cause.** The sample of two disagreeing clocks matched every Unix time between them.
- **Fix.** Such samples match only their own time if the certain offsets around them agree and are within their range. That time is still refused.
- **Test.** `WallClockIndexTest.pollWithoutAMajority*`.
