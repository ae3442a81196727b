# A backup continued with other key patterns

**Found by** a model tester, in release 1.2.0. A pattern was added to the user of a continuous backup. The restore had a balance of 500 instead of 90,500, and every command succeeded.

**Cause.** The ranges were filtered by the old patterns and the changes by the new ones. Neither a reply nor the header named the filter.

**Fix.** Every page has a [read scope](../decisions/read-scope.md). The header records it, and the backup fails at the first page of another one. `verify-backup` names a filtered backup, and `restore` needs `--allow-partial` for it. Release 1.2.0 refuses such a header.

**Cost.** A script that restores a limited user's backup needs the option. Servers of 1.2.0 report no filter, so a backup from them is still unmarked.

**Tests.** `FeedMergerTest`, `AccessGuardTest`, `WholeCopyProcessTest`.

**Original script.** access/backup-continues-with-other-patterns showed the bug before the fix, and holds after it.
