# A payment applies twice if the servers' times differ by seconds

**Found by** the simulator: seeds 300031010004 and 300031011197, of 2,900 with repeated payments. Both run without clock synchronization, which a real server cannot turn off.

**Cause,** from the trace of the second. A [deadline](record-deadline.md) is a timestamp of one server, which another compares with its own clock. Its margin is 0.5 s.
A retry waited at a paused coordinator, and was prepared 1 s after the call's deadline, when the first attempt's record had expired.

**Open.** No fix was tried. It has not been reproduced on processes, where it would need servers that cannot exchange their times.

**Test.** `OpenClockBugsTest` is an expected failure.
