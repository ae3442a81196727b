# A log without its last segment was served

- **Found by** a model tester. After a reboot and the loss of the newest segment, a lone server was ready and lacked 9 of 24 acknowledged keys.
- **Cause.** Recovery finds a missing segment by its successor. Only the sync counter, which a reboot clears, knew where the log ended.
- **Fix.** `last-segment-N` is renamed after a segment's first frame, a summary, and before any entry in it. A log that ends earlier, or whose last segment is shorter
  than its allocation, is quarantined. Release 1.0.0 ignores the file, and a number that is too low after a rollback is raised at the next start.
- **Also fixed, from reading.** A full disk during a rename of a segment, a spare or a counter file now delays the server instead of stopping it.
  A start syncs the log's directory. An I/O error while looking for `CURRENT` no longer counts as a missing store. None of these was reproduced.
- **First attempt.** It renamed the file before that frame, so a segment of zeros still passed. A second model tester showed that (`zeroed-last-segment.py`).
- **Cost.** One more rename and directory sync for each 16 MiB of log.
- **Zeros over the last frames** need [another record](zeroed-log-tail.md).
- **Tests.** `ServerStorageTest.missingOrTruncatedLastSegmentIsQuarantined`, `checks/bugs/storage/missing-last-segment.py`.
