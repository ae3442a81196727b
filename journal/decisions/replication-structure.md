# Layers inside replication and placement

## Problem

`jdeps` showed 20 of the 38 classes of `core.replication` in one cycle. Nearly every class took the `Replica` and reached the
others through its fields, so any of them could change the term or the role. `core.placement` had 32 classes in one package.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| One interface in front of `Replica` | It hides the cycle from `jdeps`, and every class can still do everything. |
| Roles return or queue their transitions | A higher term must take effect in the middle of a handler. Deferring it reorders writes and messages, so the simulator could not show that behaviour is unchanged. |
| State below the roles, and a small callback interface for each class that must call up | Kept. |

Most calls to `Replica` only read or wrote state, which moved to `HardStateStore`, `LeaderTracker` and `RecoveryStatus`. These remain:

| Caller | May ask for |
|---|---|
| `Elector` | A higher term, the follower's role, the leader's role |
| `Recovery` | A higher term, the end of the recovery |
| `Fencing` | Discarding a replaced peer's responses, a new claim |
| `apply` | The five events of `ApplyListener`. The leader passes itself as a `Proposer` while it serves. |
| `RaftLog`, `LogReceiver`, `RecoveryResponder` | One function each |

The cost is longer constructors. A class copies the parts of `ReplicaState` that it uses, so that its fields show its dependencies.

## Results

| Largest cycle of top-level classes | Before | After |
|---|---|---|
| `replication` | 20 | 3 (two records and their format 1 decoder) |
| `placement` | 4 | 4 (the group, its leader and two parts of that) |
| `storage` | 3 | 3 |

`bin/simulate --count 40 --coverage` from seeds 1000, 300000, 600000, 800000 and 1000000000000 gives the same counts as the parent commit.
Throughput was not measured.

A first comparison, against an older commit, differed from seeds 600000 and 800000. The cause was an unrelated rename of a message
type: `MessageTriggers` sorts the types by name before faults draw from them. Compare with the direct parent.
