# A log whose last frames were zeroed was served

- **Found by** a model tester. After a reboot, a lone server was ready without the commits in those frames.
- **Cause.** Zeros look like the unwritten rest of a segment. Only the sync counter, which a reboot clears, knew where the log ended.
- **Fix.** After a frame's sync and before its acknowledgement, its sequence is synced to `log/synced-sequence`. Without the sync counter's proof,
  a shorter log has lost writes, like an old copy. Its state is kept, so that peers or `accept-loss` can use it. The file holds
  the same loss marker as the counter until every replica has recorded the loss, so a second reboot does not hide it.
- **Torn writes.** Even and odd sequences alternate between two blocks. An invalid block counts as the successor of the valid one:
  that is true after a torn write, whose frame is already synced, and safe after damage.
- **Rejected without a trial.**
  - Syncing both files at once: after a power loss the record could be ahead of an intact log.
  - Saving it periodically: the newest commits stay unprotected.
  - A number in a file's name: each commit would wait for the file system's journal.
- **Cost.** Each log sync is two `fdatasync` calls in sequence. Damage to the file, with a reboot, can make an intact disk count as old.
- **Not detected.** Damage to the log together with the deletion of the file, which looks like a directory of release 1.0.0.
- **Open.** Release 1.0.0 does not clear the loss marker (`checks/bugs/storage/loss-marker-survives-rollback.py`). Later frames
  do not prove that it recorded the loss, because a reboot before the rollback hides the loss from it. So the marker still counts.
  Marking every hard state in the run's first frame would tell 1.0.0 too, but misses a forked replica that has none yet. Ignoring the marker
  would then risk a commit to avoid one needless `accept-loss`.
- **Tests.** `ServerStorageTest.zeroedLastFrameIsALoss*` and `tornRecordOfTheLastSyncIsNoLoss`, `checks/bugs/storage/zeroed-log-tail.py`.
