# `status --check-shards` passed with one replica of three

A model tester grew a cluster from one server to three. The check passed at once, and a restart of the first server
stopped every shard. `ShardHealth` examined each voter, but not their number or their zones.

`ReplicaRequirement` now computes both from the active servers, with the zone limit that the repair planner uses.
A cluster of one or two servers stays healthy. A growing one is `DEGRADED` until its moves end.

Tests: `ClusterReportTest.shardIsDegradedWhileTheActiveServersAllowMoreReplicasOrZones` and
`checks/bugs/operator/status_ignores_missing_replicas.py`.
