# Conditions locked striped counters exclusively

A model tester got `DEADLOCK` for two transactions that each read one striped counter and had `IFEXISTS` on the other.

**Cause.** `CommitSequence` gathered all counters, and any blocked key with them, in one exclusive read.

**Fix.** It locks the keys that the commit writes exclusively, and then the others in shared mode.

**Cost.** One more read for a commit that gathers both kinds.

**Test.** `StripedConditionTest`.
