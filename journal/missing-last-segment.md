# A log without its last segment was served

- **Found by** a model tester. After a reboot and the loss of the newest segment, a lone server was ready and lacked 9 of 24 acknowledged keys.
- **Cause.** Recovery finds a missing segment by its successor. Only the sync counter, which a reboot clears, knew where the log ended.
- **Fix.** `last-segment-N` is renamed before a segment gets its first frame. A log that ends earlier, or whose last segment is shorter
  than its allocation, is quarantined. Release 1.0.0 ignores the file, and a number that is too low after a rollback is raised at the next start.
- **Also fixed, from reading.** A full disk during a rename of a segment, a spare or a counter file now delays the server instead of stopping it.
  A start syncs the log's directory. An I/O error while looking for `CURRENT` no longer counts as a missing store. None of these was reproduced.
- **Cost.** One more rename and directory sync for each 16 MiB of log.
- **Not detected.** The loss of both the segment and that file, or zeros over all of a segment's last frames.
- **Tests.** `ServerStorageTest.missingOrTruncatedLastSegmentIsQuarantined`, `checks/bugs/storage/missing-last-segment.py`.
