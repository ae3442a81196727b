# A continuous backup exited with 143 after a successful stop

- **Found by** a model tester.
- **Cause.** The JVM keeps the signal's exit code unless the shutdown hook halts it.
- **Fix.** The hook halts with 0 once every acknowledged commit is saved.
- **Test.** `checks/bugs/backup/sigterm-skips-verification.py`.
