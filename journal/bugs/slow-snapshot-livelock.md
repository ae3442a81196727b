# Snapshots restarted without end on a slow link or disk

- **Found by** a model tester. At 100 Mbit/s, 1,601 MiB arrived for 300 MiB of data and no repair ended. With table files written at
  10 MiB/s, each complete snapshot was replaced during its final flush.
- **Cause.** The sender took a late acknowledgement for a loss. It resent its window after 400 ms, and started again after 10 s.
- **Fix.** It sends an empty probe instead. The answer names the probe and the chunks that have arrived, so only lost chunks are resent.
  An answer also keeps the transfer alive, for up to 5 minutes without a write. The receiver refuses a new offer until its writes and its
  final flush have ended, so a complete snapshot survives a flush of any duration.
- **Cost.** A lost chunk takes one more round trip. A receiver of release 1.0.0 does not name the probe, so it [still gets duplicates](mixed-snapshot-not-resent.md).
- **Tests.** `SlowPeerTest.slowLinkCarriesEachChunkOnce` and `snapshotOutlastsAStalledStore`, `checks/bugs/storage/slow-*-snapshot-livelock.py`.
