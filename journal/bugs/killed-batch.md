# A killed batch ran again

**Found by** a model tester who read the code.

**Cause.** Pipelined commands whose shared transaction got `KILLED` were run again one at a time, as after any failure.

**Fix.** They all get `KILLED`. There is no cost.

**Test.** `AbortReasonTest.killedBatchDoesNotRunAgain`.
