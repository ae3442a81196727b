# A follower that missed a burst caught up at the rate of the later load

- **Found by** a model tester: 94 s after an outage of 15 s, half of the missed 300 MiB was still unsent.
- **Cause.** `CatchUpPacer` granted twice the current write rate, even on idle servers.
- **Fix.** The limit applies only after a period of 100 ms in which the leader's loop was busy for at least a quarter of the time.
- **Cost.** Under a light load, catching up uses more CPU and bandwidth for a shorter time. A loop that other shards keep busy still limits a light one.
- **Tests.** `SlowPeerTest.idleLeaderSendsAMissedBurstFasterThanItsLaterLoad`, `checks/bugs/storage/catch-up-after-burst.py`.
