# Refusals of deep RESP pipelines sustain themselves

**Found by** model testers, in four runs on shared CPUs. Twelve connections sent batches of 2,000 `TXN.EXEC`, and committed about 36,000 a second.
After a spike, 95% got `OVERLOADED` and about 8,000 committed, still 20 s later. These clients did not limit their rate after refusals, as the manual asks.

**Suspected cause,** from reading. A refusal frees the connection's slot at once, so its whole pipeline is refused at full speed. That work raises the loop's delay, which lowers the start rate.
The Java port has `RefusalPause` against that, and the RESP port has nothing like it.

**Open.** No fix was tried, and no script shows it repeatably.
