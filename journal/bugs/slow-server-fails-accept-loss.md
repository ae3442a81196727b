# `accept-loss` exited with 1 although it had succeeded

A model tester found it, and it made `recovery/independent-epochs-refuse-each-other` fail now and then.

**Cause.** The command sent its plan with the timeout of `status`, 3 s. A server syncs its version and its map before it replies, which can take longer on a busy disk.

**Fix.** The command repeats the plan for up to 30 s, until every server of the listing has confirmed it. A server executes a plan only once. One longer timeout would instead
make every acceptance wait for the servers that are down.

**Test.** `checks/bugs/recovery/slow-server-fails-accept-loss.py` pauses a server for 8 s when it gets the plan.
