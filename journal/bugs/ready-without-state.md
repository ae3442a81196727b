# `/ready` was 200 while a voter had no state

A model tester restarted a server that needed a snapshot, and stopped the next one when `/ready` was 200. The shard
accepted no write for 4 s. `HealthMonitor` checked only that a replica had recovered and knew its leader.

A follower is now unready whenever its status has a wait reason. It has one while its state is incomplete, and from its
start or last snapshot until its log has once had everything that its leader had committed. Later lag does not count,
or a load spike would take every server out of its load balancer. Learners do not count, since no quorum needs them.

A rolling restart now waits for each server's catch-up. Tests: `CatchUpStatusTest` and
`checks/bugs/operator/ready_without_replica_state.py`.
