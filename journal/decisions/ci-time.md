# The duration of CI

CI took about 15 minutes, on any number of cores: one JVM ran one test at a time. On 16 cores it now takes 286 s from a
clean build. An earlier run, which also downloaded tools for 27 s, took 332 s.

| Stage | Seconds | Method |
|---|---|---|
| Lint, and the unit tests of six modules | 94 | Three Maven threads. From eight cores on, Maven gets the optimizing compiler and a parallel collector. |
| Tests with real processes | 107 | One JVM per four cores |
| 1,100 simulated tests | 35 | One JVM, with concurrent methods. On one core they took about 500 s. |
| Examples, stock clients and the independent check | 50 | Two clusters at once, from eight cores on |

The simulated tests could overlap with the others, but they saturate every core, and the others have real timeouts. One JVM
for all of them also compiles the simulator once instead of once per fork. The overlap was not tried.

Parallel tests needed two changes:

- `LoopbackPorts` checked that a range was free and bound it a second later. It now keeps one unused port of each server's
  block bound. This was found by reading, not by a failure.
- `FormatVersionTest`'s fixtures have fixed identities, which name files in `/dev/shm`. Each run now has its own directory.

`FullDiskTest` needed a mounted file system and never ran. A library that fakes `ENOSPC` would have to guess which calls
RocksDB and the JDK make, so the test mounts a real tmpfs in a user namespace instead.

## Overlapping the simulated tests

CI later grew to 522 s on 30 cores, with 1,448 simulated tests. They now have a module of their own, on which the process tests
do not depend, so Maven lints and tests both modules at once.

| Option | Decision |
|---|---|
| Both at normal priority | Rejected: the simulated tests have a runnable thread for every core. |
| Disjoint sets of CPUs | Rejected: each set is idle once its tests end, and the split needs tuning for each machine. |
| The simulated tests' JVM under `SCHED_IDLE` | Chosen: every other thread preempts it, and its tests have no real timeouts. |

Only the third was built. Surefire has no option for a launcher, so `.ci/run` names a script as the JVM. Its first version
executed itself forever, because Surefire points `JAVA_HOME` at the script's directory.
