# A follower that missed a burst caught up at the rate of the later load

- **Found by** a model tester: 94 s after an outage of 15 s, half of the missed 300 MiB was still unsent.
- **Cause.** `CatchUpPacer` granted twice the current write rate, even on idle servers.
- **Fix.** The limit applies only after a period of 100 ms in which the leader's loop was busy for at least a quarter of the time.
- **Cost.** Under a light load, catching up uses more CPU and bandwidth for a shorter time.
- **Second fix.** A model tester then kept the loop busy with reads. The current write rate says nothing about the outage, so `AppendRates` now charges
  each entry by the highest rate since it was appended. Entries of an earlier process are free. The follower needed 10 s after an outage of 9 s.
  After uneven writes, catching up competes more with clients.
- **Tests.** `SlowPeerTest.idleLeaderSendsAMissedBurstFasterThanItsLaterLoad`, `checks/bugs/storage/catch-up-after-burst.py`,
  `AppendRatesTest`, `checks/bugs/storage/catch-up-under-reads.py`.
