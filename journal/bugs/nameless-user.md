# A line without a name gave its role to everyone

**Found by** a model tester. With a line of `users.txt` that began with a no-break space and had no name, a client without
credentials could write.

**Cause.** `strip` kept that character and the split removed it, which left the empty name. A client without a certificate
was looked up under the same name.

**Fix.** Every horizontal space becomes a plain one before the line is stripped, and a client without a name is not looked
up. There is no cost.

**Tests.** `UserFileTest.noBreakSpaceIsASpace`; checks/bugs/resp/nameless-user-line.py.
