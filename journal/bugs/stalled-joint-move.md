# A zone's loss during a joint membership stopped a repair or a group

Model testers showed two cases. With both ends of a move dead, the planner saw two of four voters and never started a
repair. And a second move first made the joint membership a plain one of four, which the loss of one zone stops.

The planner now also accepts a group of over three voters whose leader reports it. A leader removes a voter that neither
stays nor is in its target before it adds another. `MembershipChanger` already allowed that step, so no quorum rule changed.
`StalledMoveTest` has both cases.

Tests: `checks/bugs/operator/joint_membership_never_repaired.py`, `checks/bugs/recovery/two-zone-drain-loses-quorum.py`.
