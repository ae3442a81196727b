# The review of the structure

A model that wrote none of the restructuring reviewed the commits since `3c7f0d9`. All verdicts are model-labelled.

## Did behaviour change?

Equal simulator counts do not cover closing, recovery or late callbacks. So a script paired each old method with its new one, across
files, and every token that differed was read. That covered 12 commits: `shard`, `lock`, `replication`, `placement`, `txn`, `resp`,
the transport, the client's scans, feed entries and the server's class path. **No accidental change was found.**

- `released-schema.txt` differs only in names. It had also gained a simulator type, for which `SchemaTest` failed. That line is removed.
- With TLS and only the server's jars, three servers initialize, a fourth joins through seeds, and one with a wrong zone is refused.
- A wrong guess: `ClusterDiscovery.fetchMap` ignores an interrupt. So did the client's wait that it replaced.

| Deliberate change | Verdict | Test |
|---|---|---|
| A closed state machine's `confirmLeadership` is dropped | Right. Before, its successor's leadership could confirm a read of the replaced state. | `SnapshotAndForkTest`; it fails on the parent of `89df1d8` |
| At the pin limit, `OVERLOADED` precedes the snapshot's age | Right. Both errors are retryable. | `SnapshotPinTest` has the limit, but not both causes at once |
| A resent pin succeeds | Incomplete; see below. | `SnapshotPinTest` |

### Two older defects, both fixed

| Defect | Evidence | Fix |
|---|---|---|
| A resent pin's response was computed again. It failed once the cache or the retained snapshot was gone. If another scan had retained the same timestamp, it omitted a striped counter, whose sum the coordinator requires. | Three cases of `SnapshotPinTest` failed. | The pin keeps its response. |
| Each condition copied its key's whole value twice. | On three local servers, `TXN.EXEC` with 5,000 `IFEXISTS` on one 1 MiB key got `OUTCOME_UNKNOWN` after 10 to 11 s, three times of three, and the logs had 144 elections. Now it commits in 0.04 to 0.15 s, and they have 26, the start included. | A condition or an add copies only the prefix that decides it. `LargeValueConditionTest` |

`EXISTS` and `DEL` were suspected too, but they remove repeated keys. They still copy each distinct value whole, which was not measured.

## Measurements

On `6f899d1`, with `jdeps -v -filter:none` on top-level classes. Lines include imports and comments.

| | `3c7f0d9` | Now |
|---|---|---|
| Product files, without the simulator | 717 | 824 |
| Their lines | 79,564 | 83,219 |
| Those over 400 lines | 12 | 6: the client's `Attempt` 611, `ShardData` 421, `Replica` 415, `ServerLoop` 413, `AsyncTransaction` 405, `LogSender` 403 |
| Largest class cycle in `shard`, `replication`, `lock` | 21, 20, 8, by their journal entries | 4, 3, 5 |
| In `txn`, `placement`, `server` | Not measured | 4 each |
| In all | Not measured | 9: the sealed peer messages, and `sim.fleet` |
| Methods over 60 lines | Not measured | 3: `FaultSimulation.runSeed` 90, `ScenarioOptions.createInstaller` 88, `RocksStore.openHandle` 62 |

30 pairs of locations share six or more identical lines, tests included. In the core most are constructors that copy `ReplicaState`'s
parts, and the components of stored formats, which must not follow each other's changes.

## The style table

| Example | Verdict | Reason |
|---|---|---|
| etcd-io/raft | Partly met | `LayeringTest` keeps I/O, threads and clocks out of the core. `FlowSettings` states its constraints, but still has 12 settings, and the core has 154 named fixed durations. The same count gives 120 at `c272b4d`. |
| FoundationDB | Mostly met | One kernel and one command, in a module. Each failed seed names a scripted test. Only some seeds randomize the settings, and none the constants. |
| TigerBeetle | Mostly met | Methods are short, and half as many classes are long. The bounds of queues were not audited; the work of conditions had none. |
| Kafka's raft | Met in the core and the server | `Replica`'s comment lists the transitions, and the build checks packages. It does not check the three cycles below. |
| Aeron | Partly met | Time and refusals are explicit, and process tests have a module. The restructuring removed no load-control mechanism. Allocation was not measured again. |

## The goals of the restructuring

| Goal | Verdict |
|---|---|
| One job a package, and no large class cycles | Met in the core. Its new interfaces with one implementation are callbacks to a higher layer, and mirror no class. |
| The server does not use the client; no wire or Netty type in the client's API | Met, and checked by `LayeringTest` and `ClientApiTest`. `FeedAdmin`, `FeedBatch` and `Subscription` each mirror one class for that purpose, and the CLI casts `FeedBatch` back. |
| One cluster harness and one command | One command. `RaftCluster` and `SimFleet` remain beside `SimCluster`. |
| Regression tests replay their faults | Met by scripted tests. The seeds themselves do not. |
| No benchmark code on a server's class path | Met, by the jar's manifest. |
| Earlier open items | Joint membership is a field. `SheddingTest` still [depends on its seed](../measurements/test-changes.md#sheddingtest-at-the-limit-of-a-slow-server). |
| Names | Met for those listed. This review also renamed the second `ScanPage`, `Operation` and `FrameWriter`, and "silence", "probation" and "relapse" in identifiers. |

## Not mended

- Package cycles: `bench.driver` with `bench.fleet` and `bench.generator`; `client` with `client.internal`; `protocol` with `protocol.wire`.
- `HeldLocks.getTokens` returns its mutable map, which two other packages change.
- `ShardCommand.Forget.silentShardIds`, and "silent" in some comments and test names.
- Ten simple class names occur twice, such as `Attempt`, `Transaction` and `FleetOptions`.
- Most packages outside the core, the RESP adapter and the simulator have no `package-info.java`. `cli.backup` and `server.storage` have about 30 classes each.
