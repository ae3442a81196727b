# The vote timestamp check stayed relaxed after an accepted loss

**Found by** reading. A shard that had once accepted a loss raised any commit timestamp to its own vote's, for good. A commit below a vote is a bug
anywhere else, and stops the server. Here it would have given one transaction two timestamps, silently.

**Fix.** A prepare records the loss epoch of the leader that logged it. Only a prepare from an earlier epoch is excused. Without a loss the bytes are unchanged.

The simulation had the same gap. Seeds with an accepted loss had no `VoteChecker`, and allowed discarded states for the whole run. Both checks now apply once the loss scenario has ended.

**Test.** `VoteAfterLossTest`.
