# A user's text or a crash made the audit log unparseable (part of KB201)

**Found by** a model tester: `access/audit-log-unpaired-surrogate`. After `AUTH` with 63 letters and an emoji, jq stopped at that line.

**Cause.** Five places cut a string at a char index, which can split a surrogate pair. Reading the writer showed a second cause: after a crash within a line, the next start appended to that fragment.
After a partial write and `copytruncate`, the file began with the rest of a line.

**Fix.** All five use `Printable.truncateText`, and the log replaces any other unpaired surrogate. After an open or a failed write, the writer removes an incomplete last line, and repeats or counts it.
A line break after the fragment would not do, because jq stops there too. It is the fallback for an append-only file, or for text that is not the log's.

**Cost.** One read of 8 KiB after each open or failure.

**Tests.** `AuditFileTest.truncationSplitsNoSurrogatePair` and `incompleteLineOfACrashIsRemovedAndCounted`. The original script holds.
