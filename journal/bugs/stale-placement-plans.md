# A new placement leader planned from a stale map (KB147)

**Found by** a model tester, after `recovery/two-zone-drain-loses-quorum` had failed its set-up in CI with "the second drain moved nothing".
`operator/new-placement-leader-reverses-move` showed it: server 3 had replaced the draining server 6, and then planned to keep 6 and drop itself.

**Cause.** Three things, of which [the earlier fix](reversed-move.md) covered a part of the second.

1. The planners ran on the map that the new leader had inherited, which lacked the promotion that had made it the leader.
2. A server without a report counted as down, so the replacement was the member to drop.
3. Each directive carried the map's newest membership version. So the group's leader accepted a target that had been planned for an older membership.

**Rule.** A move starts only from a state that the group's leader has reported to this placement leader, once every member has reported or is overdue.
It ends as soon as the group has a member, or lacks a voter, that its own steps do not explain. That replaces two special cases: the wait for a learner's first report, and the check for a removed voter.
A usable learner is also never dropped for another zone's receiver.

The first half alone leaves a race, because every report is old when it arrives. The second alone is safe, but still logs and counts the needless plan.

**Cost.** After a change of the placement leader, a group with a dead member waits up to three report intervals for its first move. The check is linear in the group's members.

**Tests.** Five cases of `RepairPlannerTest` fail without it. The original script showed the bug before (1 of 1), and held for 8 rounds afterwards.
The CI script now waits for three voters and no learner before each round, checks each drain's exit code, and fails if no round reaches a move from four voters.
