# A departed replica's space was not freed

- **Found by** a model tester, from reading. Reproduced on the server's storage classes.
- **Cause.** A stop cancelled the compaction of a deleted range, and nothing repeated it. Metadata, which holds the feed, was never compacted.
- **Fix.** The deleting batch also writes a marker, which the compaction removes and a start looks for. Whole metadata directories are compacted too.
- **Rejected without a trial.** Compacting each table file that has a range tombstone: one such file can span the whole store.
- **Test.** `ServerStorageTest.deletedRangeIsCompactedEvenIfTheServerStopsFirst`.
