# A wait cycle through a snapshot read

**Found by** a model tester. On one connection, a holder's reply waited behind an `MGET`, which waited for a prepared
payment, which waited for the holder's lock. That lasted 3 to 10 s.

**Cause.** The stall monitor acted only behind commands that take locks.

**Fix.** Letting reads pass a commit that waits for a lock (`QueuedPrepareTracker`) made the tester's script hold, but was
not enough: it needs cluster version 2, and each read still waits for a round of queries, so eight took 1 s. Now a holder
that snapshot reads have delayed for 400 ms is aborted, if another transaction has waited for one of its locks. The
coordinator already knows that from the deadlock detector. A timeout alone was rejected on paper, because each failover would
abort uncontended holders. The condition reaches another loop's token in the ignorable component `isOnlyForBlocker`; an owner
of 1.0.0 rolls back without it.

Behind a full queue, the first fix aborted only the loop's own tokens, and a model tester kept a forwarded holder's commit
unread. A connection now remembers its latest 32 forwarded holders. A holder that has never used the connection is unknown to
it, so that commit waits for the reads, which each end by themselves.

Reading the code showed two more bugs. The 400 ms grew with the loop's fastest commit, so one first commit that had waited 3 s for a lock made
them 18 s; they are now fixed. And a conditional rollback that its owner did not answer was repeated without its condition; it is now dropped.

**Cost.** A contended holder is also aborted behind reads that are slow for another reason.

**Tests.** `SnapshotReadStallTest`; checks/bugs/resp/snapshot-read-stalls-holder.py.
