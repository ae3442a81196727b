# A refused certificate blocked a revocation

**Found by** a model that read the code, and shown by a model tester. After `tls.crt` was copied without its key, a user's
removal had no effect. Nor had the removal of the last user.

**Cause.** The four files were adopted together, and a file without users was refused.

**Fix.** `UserFileWatcher` loads `users.txt` by itself, from the very text that two polls agreed on. An empty file revokes
everyone. A missing or malformed file is still refused. So is another cluster's directory: a certificate of another authority
beside a file with only unknown passwords.

**Cost.** A copy that leaves the file empty for 500 ms disconnects every user until it finishes.

**Tests.** `AuthenticatorTest.revocationAppliesWhileTheCertificatesAreRefused`, and `emptyUserFileRevokesTheLastUser`, which
replaces the case that required the bug; checks/bugs/outcomes/refused-certificate-blocks-revocation.py.
