# The simulator as a module

The simulator was in the test sources of the process tests. NullAway skipped it, a regular expression in the POM selected its tests,
four loops ran batches of seeds, and twelve classes each defined a part of the seed ranges.

## What was merged

| Before | Now |
|---|---|
| The seed loops of the fault, Raft, oracle and fleet commands | `SeedBatch` |
| Five `main` methods | Subcommands of `bin/simulate` |
| Seed constants and predicates beside each scenario | `SeedRange`, which `--help` prints |
| Two polling loops | `Simulator.pollUntilResolved` |
| Three sums of a counter, and seven copies of placement settings | Methods of `SimCluster` |
| `FeedFixture`'s copy of `TwoShardFixture` | A subclass |
| `AdmissionTest`'s own `Loop` | `SimLoop` with a `CpuModel`. Timers now have up to 100 µs of jitter, and the assertions are unchanged. |

We expected about seven parallel cluster harnesses. That was wrong: only `SimServer` builds nodes, and the placement, oracle,
deadlock, commit, stripe, feed and RESP fixtures already wrapped `SimCluster`.

## What stays separate

| Class | Reason |
|---|---|
| `RaftCluster` | It runs `ReplicaHost` without a `Node`, on a list state machine, and can start two processes with one server id. It shares the kernel, network and disk. |
| `SimFleet` | It uses `SimServer`, but each machine has its own `Simulator` and a packet network. `SimCluster` has one event queue. |
| `explore.Component` | The explorer chooses every next event itself, so it has no event queue. |
| `FakeLoop`, `PlannerFixture` | They serve unit tests of modules on which the simulator depends. |

Two classes are in packages of other modules. `ClientInternals` reaches a constructor that must not be in the client's public API.
`SimBackup` drives most of the backup package, so a public seam would expose all of it.

The loads keep AssertJ, as a library without JUnit: its failure messages name the differing values.

## Seeds and names

`MessageTriggers` sorts message types by name, so renaming a message changes the runs of some seeds. Sorting by tag would avoid that,
but would itself change those runs once. It was left alone.
