# Four of the tests that had become weaker by 1.2.0 are strict again

A model that wrote none of the weakening changes checked each one. The verdicts are model-labelled. Unless a row gives a run, a verdict comes from reading the test and its earlier review.

## Restored

| Test | What it checks again | Runs |
|---|---|---|
| A killed restore | `backup/killed-restore-resumes` kills the command twice with SIGKILL, with and without `--prefix`. Writes are refused meanwhile, and the resumed cluster has exactly the backup's keys and no marker. | 6 of 6 on one CPU |
| A superseded or resumed restore | `supersededRunWritesNothing...` also runs with `--prefix`. `resumedRestoreNeitherRecreatesAnExpiredKeyNorRestartsATtl` replaces `resumeDoesNotWriteALoadedKeyAgain`: a key may be loaded again, but a reader cannot tell. | The first passes with both prefixes. |
| `checks/chart.py` | It is identical to the file before `1d5cb836`: each pod is recreated, and liveness is asserted. | Held in a full CI run |
| `ProbeKvExtensionTest` | Five stores again. It now asserts that ports are reused, which only a comment had said. | Passes |

## Accepted

| Test | Reason |
|---|---|
| Users of `StorageFixture` | Storage has the same path at versions 3 and 4, so the default now is the one before `upgrade finalize`. With the default set to 2, 80 tests of seven classes passed. The 6 of `BlobFilesTest` that need blob files failed, as version 2 writes none. |
| `ExecutionTest.blockedRepeatWithoutAWindow...` | 11 s is the default lock timeout and 1 s. The case with a lock timeout keeps 3 s. |
| `LockIndexTest` | It bounds a cost and no promise, with under a byte of slack. |
| `recovery/stripe-credits-lost` | It waits for a metric, fails without stripes, and has the same verdict. |
| `recovery/independent-epochs-refuse-each-other` | Its probable cause is [fixed](../bugs/slow-server-fails-accept-loss.md), and a script of its own pauses the server. Six servers justify three CPUs. |
| `deadlock/long-commit-wait`, `operator/status_names_waiting_upgrader` | A transfer may abort a transaction, and neither script is about transfers. |
| `LayeringTest` | A second rule names the five classes that may use `core.legacy`. |

## Still weaker

| Test | What remains |
|---|---|
| `operator/power-loss-one-machine-missing`, `outcomes/one-outcome-per-key`, `DeletedKeysTest.pollOfAQueue...` | Each encodes a limit of the product: shards wait for `trust-disk`, a call after half of a relative lifetime is unprotected, and only the mean poll is bounded without flushes. A stricter test needs another product. |
| `SheddingTest`, `SlowServerTest`, `OracleTest.hundredUpgraders` | They pass with their seeds. They cannot fail by chance, but any change of messages draws again. Not examined further. |
| About 195 scripts on shared CPUs | Nobody has shown that each still finds its bug there. That needs a build before each fix. |
| `checker.py`, `ledger_rules.py`, `MoveSimulation`, `RaftSimulation`, `failed-seeds.csv`, `.ci/check-archive` | Not checked again. [The earlier review](test-changes-2.0.0.md) and [that of the new features](test-changes-new-features.md) stand. |
