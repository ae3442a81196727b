# Draining a nearly full server stopped it

- **Found by** a model tester: exit code 70, with `RocksDB: Undefined` on the reclaiming thread.
- **Cause.** After one compaction has lacked space, RocksDB refuses others with `CompactionTooLarge`, for which its Java API has no code.
  Only `NoSpace` was tolerated, and that compaction was never repeated.
- **Fix.** Both failures postpone the compaction. It is repeated after 5 s, doubling to 5 minutes, with a warning each time.
- **Remaining.** A restart forgets postponed ranges. Their space is then freed only by RocksDB's own compactions.
- **Test.** `checks/bugs/storage/low-disk-drain-crash.py`.
