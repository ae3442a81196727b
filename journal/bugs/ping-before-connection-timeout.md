# A lock wait closed the connection to a healthy server

With a `failoverTimeout` of 30 s, a model tester got `OUTCOME_UNKNOWN ... no reply for 10000 ms` for a commit that waited for a lock.

**Cause.** A silent connection pinged at half of the failover timeout, but closed at the connection timeout.

**Fix.** It pings at half of the smaller one.

**Cost.** None with the default settings.

**Test.** `ScriptedConnectionTest.pingsPrecedeAConnectionTimeoutThatIsShorterThanTheFailoverTimeout`.
