# Two validations of one victim evicted each other

**Found by** a model tester who read the code. It did not show on processes in eight trials.

**Cause.** A victim had four validations at most, and a new one replaced the newest after 200 ms. If three waited for a paused
coordinator, the fourth could be replaced just before its end, since a validation takes about 200 ms on 50 ms links.

**Fix.** Beyond four, one more still starts every 200 ms, but it is replaced only by the third after it.

**Cost.** Up to six validations for one victim.

**Test.** `CycleValidatorTest`.
