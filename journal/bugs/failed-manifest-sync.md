# One failed sync of the manifest quarantined a server's state

**Found by** a model tester (`storage/failed-manifest-sync-quarantines-state`). Release 1.2.0 has the same code. A standalone server lost its only copy to the quarantine, without a reboot.

**Cause.** An ingestion links `staged-N.sst` to a numbered name and appends a record to the manifest. When that sync fails, RocksDB deletes the numbered name, but the record stays in the file.
The next start met a manifest that lists a missing table, which is damage.

**Fix.** Before it opens the store, a start that finds a staged file lists the missing tables. If there is exactly one, of the staged file's size, it links the file to that name.
RocksDB checks the table's unique id when it opens it. If a reboot has dropped the record, no table is missing, and the file is ingested as after any crash.

**Rejected.** Linking at the failure needs a write to a disk that has just failed, and the process may not get that far.

**Cost.** One more read of the manifest in a start with a staged file.

**Test.** `SortedRunsTest.stagedFileReplacesOnlyTheTableThatItsFailedIngestionDeleted` shows the damage before the repair, and that another missing table is still damage.
