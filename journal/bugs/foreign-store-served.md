# Another cluster's store was served

- **Found by** a model tester, who replaced one server's `state/store`. Reads returned the other cluster's values.
- **Cause.** Only `state` had an owner marker. Indexes and terms coincide between clusters, so the log seemed to continue the store.
- **Fix.** The log and the store each hold a marker with the owner and one random id. Different markers stop the start and change nothing.
  The store is marked first, so an unmarked store beside a marked log was replaced, and the state is quarantined.
- **Rejected.** A key inside RocksDB would make an empty store look written to release 1.0.0. Comparing RocksDB's `IDENTITY` would turn
  harmless damage to that file into a quarantine.
- **Not detected.** A mixture made before this release's first start, an unmarked log of release 1.0.0 that the sync counter does not
  contradict, and log segments that are copied without their marker. For store files, see [the later fix](foreign-store-copied-over.md).
- **Tests.** `ServerStorageTest.partOfAnotherStateIsRefused` and `unmarkedStoreBesideAMarkedLogIsQuarantined`, `checks/bugs/storage/foreign-store-served.py`.
