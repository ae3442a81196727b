# Data of commit 575246bb did not open

A model tester started a later build on a directory of 575246bb. It exited in `ReplicaRecord.decode`, after it had rewritten `membership`.

**Cause.** Both builds write cluster version 2, and the later one added components to that version's section. A section has no
length for each component, so its layout cannot change. `SchemaTest` compared only with 1.0.0. A diff of both schemas showed more:

| Change | Effect |
|---|---|
| `ReplicaRecord`, `HardState`, `ShardMetadata` and a backup's `WallClockSample` grew. | They did not decode. |
| `RaiseCeiling` grew. | It took the bytes of a later command of its batch. |
| `Removed` replaced a boolean with a list, and `FeedStatus` lost a component. | Tombstones and replies did not decode. |
| `Ping` and `Pong` grew. | Java clients and servers of the two builds refused each other's pings. |
| An `execute`'s request digest moved from the record's digest to its payload. | A repeat got `IDEMPOTENCY_MISMATCH`. |

**Fix.** Additions after 575246bb are `revised`, and have a section of their own, which that build takes for a later version's.
Both removed components are back. `StoredOutcomes` reads the request digest in either position.

| Rejected | Why |
|---|---|
| Reading an exhausted section as defaults | It is wrong inside a list, such as a batch, and does nothing for the older build's clients. |
| Refusing its servers in the handshake | They send the handshake of 1.0.0, whose servers must learn of a finalization from their peers. |
| Cluster version 3 | A release runs beside only the version before it, and 1.0.0 must upgrade directly. |

**Cost.** A value with additions of both kinds is 2 bytes longer. At cluster version 2, a server of 575246bb closes a connection that brings a
revised message, and stops at a revised log entry that it cannot skip. Later fixes hold only once no such server runs.

**Tests.** `ReleasedFormatsTest` decodes bytes that 575246bb wrote. `StoredOutcomesTest`, and `SchemaTest.secondVersionChangesOnlyByRevisedAdditions`.
