# A limited user's reports were empty, and its `SCAN` never ended (KB202)

**Found by** a model tester: `access/limited-admin-reports-omit-own-keys` and `access/limited-scan-stops-at-large-tag`.

**Reports.** The server took the first 100 rows of all users, and the connection filtered those. Now one `ReportFilter` applies before every limit, in all six reports, and again to the reply.
A limited admin's `locks` and `transactions` may therefore visit all locks and transactions of a loop. The histories behind `slow-log`, `deadlocks` and `contention` are still shared, so others can displace a user's old rows.

**`SCAN`.** A filtered page never ended at another user's key, because its cursor would show that key. So a hash tag with 4 million hidden keys took longer than the command's 1.6 s, on every retry.
The cursor of a plain `SCAN` is a number, and the key stays in the server. Its page now ends anywhere after half of the timeout.

Ending it after a number of keys was the other option. But only one server knows such a cursor, so behind a load balancer it would break scans of tags that pass in one call today.

**Still open.** `TXN.SCAN` and the Java client return the key in the cursor, so one page must still pass a hash tag within the transaction's timeout.

**Tests.** `KeyAccessTest.plainScanPassesAHashTagThatOutlastsItsTimeout` and `reportsSelectLocksAndTransactionsBeforeTheirLimit`, `InspectorTest`, and `AccessGuardTest.pageEndsWithinItsFirstSlotOnlyPastItsDeadline`. Both original scripts hold.
