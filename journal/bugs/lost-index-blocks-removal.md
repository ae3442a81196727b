# A removed replica stayed after `accept-loss`

**Found by** a new scripted test; a model tester had suspected it from reading. A replica that was moved away after an accepted loss kept its data, and campaigned in vain.

**Cause.** A replica ignores a removal that is older than a membership in which a peer has reported it. It compared only their indexes.
A server that came back from the lost log reported index 41, so the removal at index 13 of the new log seemed outdated until the next restart.

**Fix.** A report carries the loss epoch of its sender's term. One without a term counts for the first epoch.
Ignoring a report loses no commit: a restart forgets every report too, and a deletion still needs a confirmed removal.

**Wrong guess.** A request without a term first counted for the receiver's epoch, as if its sender knew nothing. But that server had its index from a tombstone.

**Test.** `QuorumLossTest.rebootedVotersOfTheLostLogDoNotGetTheNewTerm`, with the survivor removed.
