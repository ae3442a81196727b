# Two processes of a server without replicas both kept running

**Found by** a model tester. A duplicate started while a drained server was paused. Neither exited, and the duplicate got the original's replies.

**Cause.** Only groups fence a process, and the advertised address was checked only once, at the start.

**Fix.** `AddressMonitor` repeats the check every 2 s while the server has no replica, and afterwards until the process has reached itself.
A process exits if another one answers there three times in a row as the same server. With replicas, fencing decides sooner, so that not both exit.

**Cost.** A server without replicas connects to itself every 2 s.

**Limit.** Two such processes that each reach only themselves at the address are not detected before they get replicas.

**Tests.** `ServerIdentityTest.duplicateOfAServerWithoutReplicasExitsOnceTheOriginalAnswers` and checks/bugs/operator/duplicate_without_replicas_never_exits.py.
