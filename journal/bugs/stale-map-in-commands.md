# Commands that trusted one stale map

Model testers found three cases. `remove` printed "can be stopped" while the server voted in every group, because it
polled a cut-off member whose map predated the join. `status --check` passed with a member down for the same reason.
`drain` returned while a move to the drained server had started, because a map shows a move only after its first step.

## Fix

- Every report merges the maps of the placement group's members and of other servers, up to 24 in all, and then asks
  the members that those maps add (`ServerReplies`). `trust-disk` and `split --shard` use that map too.
- A shard's leader adds or promotes no server that its own map shows as inactive (`ReplicaAgent`).
- `drain` and `remove` return once a placement leader answers, no map and no leader lists the server, and every
  leader's map shows the new state (`EvacuationProgress`). A status carries its server's map version for that.
- `status` shows a problem for a server that cannot reach a running placement leader.

## Rejected

- A new request that the placement leader answers. It would work only after `upgrade finalize`, and that leader also
  learns of a move late, so it would need a timer.
- Fetching every server's map. Its size times the number of servers is quadratic.

## Cost and limits

A report opens up to 24 more connections, and waits a second reply timeout if a newly found member is silent.
`drain` takes up to one report interval longer. A leader that still runs 1.0.0 reports no map version and is not waited for.

Tests: `EvacuationProgressTest`, `MembershipTest.leaderThatKnowsOfADrainIgnoresAnEarlierMoveToTheDrainedServer`, and in
`checks/bugs`: `operator/remove_trusts_stale_map`, `operator/status_trusts_stale_map` and
`recovery/drain-returns-during-incoming-move`.
