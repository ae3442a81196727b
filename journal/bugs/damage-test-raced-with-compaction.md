# A storage test raced with a compaction

- **Found by** a test run under load. `ServerStorageTest.damagedDataBlockIsFatalAndTheNextStartIsEmpty` then failed 17 of 286 concurrent runs.
- **Cause.** A start opens a view. Its release makes RocksDB rewrite bottommost tables with older sequences, while the test was damaging every table.
- **Fix.** The test damages only the table that it reads, which has the newest sequence. That alone left 1 failure in 181 runs,
  because `Files.walk` throws for a deleted file, so the listing uses `Files.list`.
