# `CONDITION_FAILED` named an add that the client had not sent

A model tester sent `ADD k 490 ADD k 10` for a value that is not an integer, and got `ADD k 500 failed`. An overflow named `ADDMIN k 110 45`.

**Cause.** A shard describes the [merged add](../bugs/merged-adds.md) or its range check. Only a crossed floor was mapped back to the caller's add.

**Fix.** `MergedAdd` maps every failure of those two: a value that is not an integer to the first add, an overflow to the add that reaches the greatest or least
partial sum, and a floor to the strictest one. The named add always fails when the adds run in order without wrapping, though an earlier one may fail too.
Naming the first that fails would need the stored value, or every add in the prepare.

**Tests.** `WriteBufferTest.failureOfMergedAddsNamesAnAddOfTheCaller` compares 20,000 random cases with exact arithmetic. `checks/bugs/outcomes/merged-add-message.py`.
