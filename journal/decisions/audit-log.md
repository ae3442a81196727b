# The audit log is a queue and one thread, with a limit for each source

**Problem.** A model tester's full backup by a read-only user left no log line, nor did logins. Making that user an admin logged only "Reloaded the credentials".
51 wrong passwords gave four lines without an address.

**Decision.** `AuditLog` has one method, and a connection reaches it through its `AccessGuard`, which already sees every request. Without `--audit-log` a request pays one
comparison. With it, a payment pays a few type tests and a comparison of its label. Each server writes its own file, so nothing grows with their number.

| Question | Options | Choice |
|---|---|---|
| A disk that stalls or fills | Blocking would stop payments for a log. Refusing logins and changes would lock the operator out during the incident. | Keep 16,384 events, count the rest, and expose `audit_failing`. The manual says that the log fails open. |
| A client that loops on a denial | At 100,000 denials a second it writes 20 MB/s, and fills the queue for everybody. | 200 events a second for each user, host and kind, and one line that counts the rest. A failed login counts by host alone, since its name is the client's choice. |
| Rotation | SIGHUP ends a JVM, and needs a `postrotate` script. | Compare the inode before each write, every 0.1 s. `O_APPEND` covers `copytruncate`. |
| Backups and restores, which are clients | A request that announces one could be omitted by any other program. | Their label names the event. Any scan without a hash tag is logged whatever its label, so an export cannot avoid the log that way. |
| Secrets in requests | `toString` of a future request may hold a storage credential. | Only listed types show their components, also in the server's own log. |

Since 1.3.0 the first two choices hold only for logins, denials and activities. Administration is [logged or refused](../bugs/audit-log-incomplete.md).

The old rule hid a user name only if it was exactly a password. A password with one character missing was logged, so any unknown name with 16 hexadecimal digits is now hidden.
