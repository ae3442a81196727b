# One broken link or one full disk stopped rebuilds and drains

A model tester broke the link between the placement leader and one server, which then counted as down, so its shards
never moved. Placement messages are now relayed like those of transactions. Clock readings are not.

A receiver with a full disk was never promoted, and was chosen again after 30 minutes. Such a server now reports that it
accepts no replicas, with the flag of a shutdown, which 1.0.0 understands too. A leader also reports a learner that has
been silent for 30 s, and that server then gets no replica for 10 s. `StalledMoveTest` has these two cases.

That first fix failed where the zone had one receiver, which one leader could not reach: the same move started again.
Such a leader now hands its group over (`checks/bugs/recovery/broken-link-to-receiver-stops-rebuild.py`).

Tests: `checks/bugs/operator/broken_link_stops_rebuild.py`, `checks/bugs/operator/rebuild_stalls_on_full_receiver.py`.
