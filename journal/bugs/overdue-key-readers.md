# Two readers of overdue keys got DEADLOCK

**Found by** a model tester. Two transactions each read one key, stayed open past its TTL, and then read the other's.

**Cause.** The server made a read of an overdue, locked key exclusive, so that overlapping readers could not keep the key
alive. That created a hard edge that no client had requested.

**Fix.** The read stays shared, and waits until the lock has been free. That edge is soft: on a cycle, the reader joins
the holders and reads the old value. Readers that have waited are then granted together. A reader still waits for an idle
one, because not waiting would let the key live for ever.

**Cost.** Each such cycle prolongs the key's life by one transaction.

**Test.** `OverdueKeyTest`.

## A crash that this fix caused

A model tester had one transaction request such a key in both modes. Once a cycle had granted the shared request, the
exclusive one became an upgrade that still waited for a free lock, which its own transaction held. A later reorder then
stopped the server with a `NullPointerException`. An upgrade now never waits for a free lock.
`LockTableInvariantTest.requestForAFreeLockNeverWaitsForItsOwnHold` shows it.
