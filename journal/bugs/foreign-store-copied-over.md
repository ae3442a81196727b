# Another cluster's store was served after a copy over the server's own

- **Found by** a model tester, who copied the files of a store of release 1.0.0 into `state/store`. Reads returned the other cluster's values.
- **Cause.** [The store's marker](foreign-store-served.md) is a separate file, which the copy left in place.
- **Fix.** The log directory also has a marker with the random id that RocksDB writes into its manifest. A store with another id stops the start
  before any data changes. The manifest has checksums, so damage does not look like another id.
- **Cost.** One more directory sync at each start. The Java API does not expose the id, so `StoreFiles` reads the manifest's first field itself.
- **Not detected.** A copy made before this release's first start, and log segments that are copied without their markers.
- **Tests.** `ServerStorageTest.unmarkedStoreCopiedOverTheStoreIsRefused` and `damagedRocksDbIdentityFileKeepsTheStore`,
  `checks/bugs/storage/foreign-store-copied-over.py`.
