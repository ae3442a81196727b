# `init` of one server at a time founded two clusters

**Found by** a model tester. Three empty servers had each other as seeds. `init` ran for the first and for the second, at once or while the third hung. Both succeeded, with different cluster ids.

**Causes.** A server reported its seeds as empty from a cache without an age, which a hung seed froze. Runs with disjoint lists also had different arbiters.

**Fix.** `init` asks the unlisted seeds itself, and adds the empty ones to its plan. They would have joined anyway. Runs whose servers have each other as seeds so get the same arbiter.

**Rejected.** Refusing unlisted seeds would break commands that work today.

**Cost.** `init` must be able to reach the unlisted seeds. The `init` of release 1.0.0 now waits for them until its timeout, unless they are listed.

**Tests.** `PartialInitTest` and checks/bugs/operator/init_founds_second_cluster.py.
