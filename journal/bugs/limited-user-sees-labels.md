# A user with key patterns saw other users' labels (KB142, KB143)

**Found by** a model tester. `locks`, `contention`, `deadlocks`, `transactions`, `slow-log` and a `DEADLOCK` error had the label of any transaction that used one of the user's keys.

**Cause.** The filter selected rows by key, and passed them whole.

**Fix.** It keeps a label only where it knows that the transaction is the user's: in `transactions`, in `slow-log`, and for the victim that receives the error.

**Cost.** A limited admin no longer sees its own labels in `locks`, `contention` and `deadlocks`, since shards do not know a transaction's user. Sending the user with every lock request would cost every payment.

**Tests.** `AccessGuardTest.reportsOfOwnKeysOmitOtherUsersLabels` and `KeyAccessTest.deadlockHidesOtherKeys`.

KB143, names on the HTTP port, was [already fixed](../decisions/user-metrics-exposure.md).

## Still open

- A stored decline is the value of its idempotency key, and names the failed key. A repeat with the same digest gets that message. The binary protocol's reads and backups carry the record too, so hiding it in the error alone is not enough.
  The record would have to store only the operation's index, which 1.2.0 cannot read. `OpenRespBugsTest.storedDeclineShowsAKeyOutsideTheReadersPatterns` shows it.
- A scan's duration shows roughly how many hidden keys have a prefix. Any server that reads them to omit them has that channel.
