# A clean stop or a scale-down failed payments (KB210)

**Found by** a model tester: `operator/stopping-server-holds-exec` and `operator/scale-down-leaves-no-ready-server`.

**A stopping or removed server held `TXN.EXEC` for 10 s, and plain commands for 1.6 s.** It retried each at its own coordinator, which would never accept one again. So SIGTERM failed 19 of 120 payments, and SIGKILL none.
The server's retry loop now ends at once for that reason, and the client tries another. Forwarding the command would have hidden the shutdown from clients that should move.
`ShutdownTest.stoppingServerRefusesACommandAtOnce` took 1,600 and 10,000 ms before.

**A server failed `/ready` while it received a replica.** With one removal in each zone, no server was ready for 10 s. A replica now does not count if neither the map nor its own log has it as a voter,
and the server has been ready since its start. Before that, the saved map may lack a promotion, and a rolling restart must wait for that voter. `HealthMonitorTest` has the cases.

Neither has a cost on the path of a payment.
