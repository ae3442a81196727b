# Each test gets a new server, which has started during the earlier tests

A new user needed 5 to 13 s and ten lines for an empty store. The goal was about a second.

| Option | Result |
|---|---|
| The server in the test's JVM | Not built. `Server.stop` needs the process to exit, and a fatal error halts the JVM. |
| One server, emptied between tests | Not built. It would take milliseconds, but locks, snapshots, the feed's setting and leaked clients outlive a test. |
| A new process through `LocalCluster`, two started ahead | 1.9 s a test over five empty tests, on four busy CPUs. |
| The same without the optimizing compiler | Chosen. 1.2 s a test over twelve empty tests, with the first start and the deletion of the spares. Four tests took 8.5 s, and with Maven 28 CPU s, against 62 for five. Each figure is one run. |

Wrong guess: that a killed server leaves RocksDB's extracted library in the temporary directory. It deletes that at once.
