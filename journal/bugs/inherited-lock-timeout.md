# LOCK_TIMEOUT without a wait

**Found by** the promise check on real machines: pipelined `MSET` commands got their predecessor's `LOCK_TIMEOUT` at once.

**Cause.** Later commands of a failed batch were given the earlier one's error. That could also be `DEADLOCK`.

**Fix.** They get `ABORTED`, like every command that is refused behind a lock wait, and the message says that they did not
run. Letting each wait was rejected on paper: a pipeline would then outlast the 2 s after which stock clients resend it, and
its applied commands would apply twice. There is no cost.

**Tests.** `TokenFaultTest.plainCommandsOnALockedKeyEndWithinTwoSeconds`, which used to require the false code;
checks/bugs/known/inherited_lock_timeout.py.
