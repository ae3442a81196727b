# A server without users.txt was ready

**Found by** a model tester. The restarted server passed `/ready`, raised no alert, and refused every user.

**Cause.** Only a reload refused a missing file.

**Fix.** The start uses the same rule, and exits with the file's name. There is no cost.

**Tests.** `AuthenticatorTest.missingUserFileStopsTheStart`; checks/bugs/operator/start_without_users_file.py.
