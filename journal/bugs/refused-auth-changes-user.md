# A refused `AUTH` changed the user

A model tester found by reading that `AUTH user password extra` switched to that user and then replied `ERR`.
`HELLO` with an unknown last option did the same, and `CLIENT SETNAME` with an extra argument set the name.

**Cause.** The commands took effect while they were parsed. **Fix.** They are parsed to the end first.

**Test.** `ConnectionAuthenticationTest.commandWithAnExtraArgumentChangesNeitherUserNorName`.
