# An idle store refused a valid transaction for its own memory

A model tester found it on a server process with a heap of 1 GiB and four shards. Every attempt to lock 100,000 keys got `OVERLOADED`.

## Cause

A large transaction's own bytes do not count against it, but each shard and the coordinator knew only their own charge. The
transaction's other charges on the same server counted as other load.

## Fix

The budget sums each transaction's bulk charges over the server. A transaction is accepted if everything else takes under a quarter of
the budget. Small charges are not tracked, so payments take no lock for it.

## Tests

`MemoryBudgetTest.transactionIsNotRefusedForItsOwnChargesOnOtherLoops` covers the rule, and
`checks/bugs/core/idle-store-refuses-large-read.py` shows the bug on a process.
