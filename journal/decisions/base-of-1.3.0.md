# 1.3.0 starts from the work that CI refused after 1.2.0

**Problem.** The work up to `b38d9680` was refused for one failed set-up, which was [a bug of the planner](../bugs/stale-placement-plans.md) that 1.2.0 has too. It took its base for unreleased, so it
[changed formats in place](../bugs/formats-changed-in-place.md).

**Decision.** Keep it, as `09dcfe9d`, and move its additions to cluster version 4. Model testers read it separately, and found [regressions](../measurements/testers-of-1.3.0.md). Where it broke a documented
behavior of 1.2.0 for no gain, as with the request digest and the marker in `users.txt`, the released behavior is back.

| Known bugs of 1.2.0 | State in that work |
|---|---|
| KB108, KB143, KB152, KB192 | Fixed |
| KB131, KB146, KB207 | Fixed by [removing exclusion records](recovery-needs-all-voters.md); [an upgrade](exclusion-records-in-upgrade.md) still had to end the stored ones. |
| KB133, KB134, KB151, KB154, KB212 | Fixed in part, and completed since, except for a part of KB151 |
| KB106, KB122, KB148, KB150, KB163, KB165, KB176, KB179 | Fixed or narrowed according to its journal files. They have not been reproduced again. |
