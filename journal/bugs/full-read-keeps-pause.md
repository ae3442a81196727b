# A full read after a pause made later commands look old

A model tester sent exactly 2,048 bytes just after a pause of 0.6 s. A new `TXN.EXEC EX 10` on that connection, 6 s later, was refused as too old.

**Cause.** After a read that filled its buffer, `InputBacklog` assumed more old input until the next read, however late that came.

**Fix.** The assumption ends when the loop has run for 1 s, outside pauses, without a read of that socket. A socket with input is read in the next turn,
and `PauseMonitor` relies on the same bound. Back pressure is still tracked separately, so no age is underestimated.
A check for an empty read was not an option: the channel reads once per turn, and only when the socket is ready.

**Test.** `InputBacklogTest.fullReadThatEmptiedTheSocketDatesNoLaterInput`. The tester's script passes.
