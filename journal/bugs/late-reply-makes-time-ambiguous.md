# One late reply made a time of a backup ambiguous

**Found by** CI: `outcomes/restore-time-with-one-slow-clock` failed once, with "time ... is ambiguous" for a time 1.2 s after the backup's start. The two candidates were an hour apart, as that script's clocks are.

**Cause,** from the message and the code. A poll of the wall clocks gives each server 1 s. If one of three is late and another's clock is wrong, no majority agrees, and the backup stores the whole range.
Every time up to the next sample is then refused for good. The first poll runs in a JVM that has just started.

**Fix.** A poll without a majority is repeated at once, with a timeout of 2.5 s. The gap between samples stays below the 5 s that the index takes for continuous.
Reusing the late server's previous answer would not help the first poll, and could outvote a clock that has just been corrected.

**Not reproduced on processes.** Pauses of the third server for 1.3, 1.6, 2, 2.5 and 3 s at the backup's start all held on 1.2.0. So the cause is an inference, and the script can fail again.

**Cost.** Where clocks disagree and a server is silent, a backup starts up to 2.5 s later.

**Test.** `WallClockIndexTest.serverThatAnswersLateBesideOneWrongClockLeavesNoAmbiguousTime`. The script is unchanged.
