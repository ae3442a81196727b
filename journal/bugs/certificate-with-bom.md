# A certificate with a byte order mark stopped a server

**Found by** a model tester. Trailing spaces did too, and `certs add-user` failed on such an authority or on a Latin-1
comment in `users.txt`.

**Cause.** Three PEM parsers got the raw bytes, and `add-user` read `users.txt` with a stricter decoder than the servers.

**Fix.** `PemFiles` reads every PEM file, and `UserFile` every user file. `add-user` replaces a comment's invalid bytes with
U+FFFD.

**Tests.** `AuthenticatorTest.filesWorkAsEditorsSaveThem`; checks/bugs/operator/certificate_with_bom.py.
