# Work that preceded the release of 1.2.0 changed its formats in place

The work was written while cluster version 3 was unreleased. `SchemaTest` showed 22 changed types once it had the schema of 1.2.0, and a review of the diff showed the rest.

| Change | Effect beside 1.2.0 | Now |
|---|---|---|
| Exclusion records were deleted from messages and hard states | Closed connections, and unreadable logs | [Revoked](../decisions/exclusion-records-in-upgrade.md) |
| `Layer`, `ControlState`, `SnapshotCatalog` and scans' metadata had new components, and `SetLoadStartTime` was new | Unreadable stores and logs | Version 4, and unused until the finalization |
| `ClusterEpoch`, `StandbyControl.Settings`, a restore's progress, `FeedRequest.Read` and `ClockReading` had new components | Unreadable maps, replies and messages | Ignorable components of version 4 |
| The `clock` file needed a generation from version 3 on | Every disk of 1.2.0 counted as old at its first start | From version 4 on |
| A restore's write mode covered its marker | Refused the transaction in which the `restore --prefix` of 1.2.0 writes it | Only if the mode says so |
| `withRequestDigest` compared the operations again | `IDEMPOTENCY_MISMATCH` for a documented retry of a committed payment; a model tester found it | As in 1.2.0 |

Backup blocks, objects and stored values kept their bytes. Release 1.2.0 ignores the new file `acknowledged-sequence`.

**Tests.** `SchemaTest`, and the scripts in `checks/bugs/upgrade`.
