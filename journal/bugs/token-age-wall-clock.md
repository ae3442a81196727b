# A token's age came from the wall clock

**Found by** two model testers. After one server's wall clock had been ahead, its RESP transactions lost every deadlock, even
with `RETRY`.

**Cause.** `RespService` had a clock of its own over the wall clock. All other ages come from the cluster's clock.

**Fix.** The coordinator allocates the age. Before a server has one, `TXN.BEGIN` is refused on arrival, with a token that has
no age. There is no cost.

**Tests.** `AbortReasonTest.olderTransactionWinsADeadlockDespiteAFastWallClock`; checks/bugs/resp/token-age-wall-clock.py and
history/wall-clock-transaction-age.py.
