# A revoked or demoted user kept access

**Found by** a model tester. A RESP connection that had had no reply survived its user's removal, and later wrote. A user who
had become `read-only` committed with an earlier token.

**Cause.** A connection was registered for revocation at its first reply, with the password digest of that time. A token's
commands were checked against the role at `TXN.BEGIN`.

**Fix.** Authentication on both ports returns one `Grant` from one version of `users.txt`, and it is registered at once.
After a second `AUTH`, the earlier user stays registered until its commands are answered. The server that receives a command
with a locking token checks its connection's role, and rolls the token back if that is `read-only`. The files are polled
every 500 ms, since two polls of 1 s could miss the promised 2 s. The RESP port now logs a revoked certificate.

The first fix answered a demoted user's resend of a successful commit with `ERR`, as a model tester found. A denied commit now
rolls back, and then gets the transaction's outcome.

**Cost.** None beyond the polls.

**Tests.** `ConnectionAuthenticationTest`, `TokenFaultTest.lockingTokenOfADemotedUserIsRolledBack`;
checks/bugs/resp/revoked-user-untracked.py and demoted-user-token.py.
