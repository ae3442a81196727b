# One reset connection restarted a snapshot to release 1.0.0

- **Found by** a model tester. With connections closed after each 40 MiB, a server of release 1.0.0 never got a snapshot of 60 MiB.
- **Cause.** A regression of [the fix for slow links](slow-snapshot-livelock.md). Chunks were resent only after a reply that named a probe,
  which release 1.0.0 never sends. Each lost chunk cost 10 s and the whole transfer.
- **Fix.** A reply that has neither new component and acknowledges nothing new counts as the answer to the latest probe.
  The unwritten chunks that preceded that probe are resent, at most once per probe.
- **Rejected.** Letting such a reply extend the 10 s timeout. Release 1.0.0 also answers with a full disk, and would keep the sender's turn for 5 minutes.
- **Cost.** Until it is upgraded, a receiver with a slow link or disk can get duplicates and restarts, as it does from release 1.0.0.
- **Tests.** `SlowPeerTest.lostChunkIsResentToAReceiverOfThePreviousRelease`, `checks/bugs/storage/mixed-snapshot-not-resent.py`.
