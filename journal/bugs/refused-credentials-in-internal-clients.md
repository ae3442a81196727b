# A server's own clients used credentials that it had refused

**Found by** a model tester (KB185; access/refused-certificate-stops-feed-and-standby). A server got a renewed `tls.crt` without its key. It kept its old credentials and stayed ready,
but every `FEED.READ` failed, and a standby stopped following.

**Cause.** Two loaders. The listeners and peer links used `CredentialWatcher`, which tests new files. The internal clients used the client library's `ReloadingSslContext`, which takes any files that parse.

**Fix.** `ReloadingSslContext` takes a supplier of credentials. The clients of `FEED.READ`, of backup jobs and of a standby get the ones that the watcher has accepted.
A standby's `source/` directory has no watcher, so `SourceCredentials` keeps the last files whose key matched their certificate. It cannot test them against the primary's authority.

**Cost.** None: a connection no longer reads the three files.

**Tests.** `AuthenticatorTest.internalClientsNeverUseRefusedFiles`, for eleven mistakes, and `standbyKeepsItsSourceCredentialsUntilTheNewKeyArrives`. The script showed the bug before the fix, and holds after it.
