# A token's error inside MULTI left it open

**Found by** a model tester. A read with a token got `ERR` inside `MULTI`, but its transaction kept its locks and committed.

**Cause.** Only the parser of known commands outside a block turned an error into a rollback. An unknown command such as
`TXN.SET token` had the same effect.

**Fix.** One function handles every error of interpretation, and rolls back if a `TXN.` command starts with a token. There is
no cost.

**Test.** `TokenFaultTest.errorOfAMisplacedOrUnknownCommandEndsItsToken`.
