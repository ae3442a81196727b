# Seeds of release 2.0.0

**23,399 of 23,400 new seeds passed at `b38d9680`,** the release's product code. Each range of `bin/simulate --help` ran from the offsets 101, 102, 103, 104 and 105 million, except the Raft ranges below one million.

| Simulation | Seeds | Failed |
|---|---|---|
| The whole cluster | 17,784 | 0 |
| `raft` | 2,808 | 1: seed 50102000062, an [open bug](../bugs/discarded-claim-in-a-split.md) that stops a shard and that 1.1.0 has too |
| `standby` | 1,404 | 0 |
| `restarts` | 1,170 | 0 |
| `deadlocks oracle` | 234 | 0 |

Before that, 7,000 seeds on four earlier commits found a [product bug](../bugs/delayed-request-recreates-snapshot.md) and a [bug of the simulation](../bugs/replaced-process-and-second-disk.md).
