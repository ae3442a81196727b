# An isolated coordinator held a commit for 2 s, because the commit had sent no call yet

A server that is cut off from its peers, but not from its clients, fails idempotent transactions after 50 ms, so that the clients retry elsewhere.
That rule was a timeout of each call to a shard. A commit sends no prepare while any participant is suspected, so it had no call, and waited until the shard counted as unavailable.

`FastFailoverTest.serverThatOnlyClientsReach...` showed it after an unrelated change of timing: one payment took 1,822 ms instead of at most 750.
It had got its locks from the isolated server's own shard and by a direct request, and reached its commit just after the suspicion.

The wait for participants now applies the same rule. `isolatedServerFailsACommitThatWaitsForASuspectedShard` builds the case, and fails without the fix.
