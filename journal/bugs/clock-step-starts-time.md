# Two needless cold starts of the cluster's time

**Found by** a model tester, on processes. Both came with [generations](stale-time-of-running-server.md), and were never released.

**A step of the wall clocks during a partition of 3 s** set the time 8 days ahead, which deleted the named snapshots and refused every payment with a correct expiry.
Each server took the step for a suspension. After the partition the first message was a request, which confirms nothing, and counted as a report toward a cold start.
Now a server never counts the report of one that could confirm its time. It answers with a request of its own, which ends both waits in one more round trip.

That fix missed a partition in which one server also restarts, as the next model tester showed: the starting server cannot be confirmed, so it leads a cold start.
The general rule is that a wall clock which has just jumped is no evidence. Such a server now votes with its own running time, so the median is a wall clock only if most reporters have restarted.
A third tester then found that the mark of the jump was cleared when two running servers had confirmed each other before the proposal arrived. It now lasts as long as the process.
The logs still bound the time from below, so the order of commits is unaffected. If most reporters were really suspended, the cluster's time stays behind by that long, as in 1.2.0.

**A server that could receive but not send during a cold start** proposed a generation that nobody heard. On its return, that unset the time of all servers, and one shard without a quorum then stopped every shard.
Now a server proposes only if a request of its own was answered in the last second.

**Still possible:** a proposer that is cut off or killed between that answer and its next request. Withdrawing a proposal would close it, but lowers a saved promise: a write of the lower value can overtake
the check that a higher one is on disk. That trades order for availability, so it was not built.

**Tests.** `StaleTimeTest.stepOfAllWallClocksDuringAPartitionMovesNoTimestamp`, the two `stepOfAllWallClocksMovesNoTimestamp...` and `serverThatCouldNotSendInAColdStartStopsNoShardAtItsReturn`. The last passed without its fix in four earlier forms,
because the highest id among the collectors wins, and the silent server then adopts that generation.
