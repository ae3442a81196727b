# A flipped bit in the manifest made the start spin

- **Found by** a model tester. With a record's type changed from 1 to 5, the server never became ready and never exited.
- **Cause.** RocksDB 11.8.1 loops on a recyclable record type in a file that is not recycled, before it verifies the checksum.
- **Fix.** `StoreFiles` walks the record headers of the manifest and of RocksDB's empty write-ahead logs first. A type above 4 is damage.
- **Cost.** The start reads the manifest once more.
- **Tests.** `ServerStorageTest.recyclableRecordTypeInTheManifestIsQuarantined`, `checks/bugs/storage/manifest-bit-hangs-start.py`.
