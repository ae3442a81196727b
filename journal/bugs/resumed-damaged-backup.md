# A backup resumed over a damaged file

A model tester truncated a file other than the last. The resumed backup reported the manifest's range, of which no time
was restorable. It now verifies its files beside the copying, prints its periodic range only afterwards, and fails at damage.
Verifying first was rejected, because the lease could expire while a large directory is read.

Tests: `checks/bugs/backup/resume-accepts-truncated-file.py`.

A model tester noted that SIGTERM printed the range without awaiting the verification. It now waits within its 5 s, and otherwise
exits with 1 and says that only the verification is missing: `checks/bugs/backup/sigterm-skips-verification.py`.
