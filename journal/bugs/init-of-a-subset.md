# `init` of one server at a time founded two clusters

**Found by** a model tester. Three empty servers had each other as seeds. `init` ran for the first and for the second, at once or while the third hung. Both succeeded, with different cluster ids.

**Causes.** A server reported its seeds as empty from a cache without an age, which a hung seed froze. Runs with disjoint lists also had different arbiters.

**Fix.** `init` asks the unlisted seeds itself, and adds the empty ones to its plan. They would have joined anyway. Runs whose servers have each other as seeds so get the same arbiter.

**Rejected.** Refusing unlisted seeds would break commands that work today.

**Cost.** `init` must be able to reach the unlisted seeds. The `init` of release 1.0.0 now waits for them until its timeout, unless they are listed.

**Tests.** `PartialInitTest` and checks/bugs/operator/init_founds_second_cluster.py.

## Hosts that are not seeds

**Found by** a model tester: nine servers with three seeds became four clusters, after `init` on each of the other six hosts.

**Cause.** The arbiter was the least nonce of a run's list. A server that is no seed is only in its own list, and could be its own arbiter.

**Fix.** The arbiter is the least address of a sink component of the graph from servers to their seeds. Every run that reaches that component
lists all of it. Unlike a nonce, an address survives a restart between two runs. Choosing among all seeds fails for chains of seeds.

**Tests.** `SeedGraphTest` and checks/bugs/operator/init_on_non_seed_hosts.py.

## Seeds that overlap in part

**Found by** reading. A server had the seeds X and Y, which did not lead to each other. `init` on it chose X as the arbiter, and a concurrent `init` on Y chose Y. Both founded a cluster, and the first lacked Y.

**Fix.** `init` adds unlisted seeds only if the graph has one sink component. Two such runs that share a server then share that component, and so the arbiter.

**Cost.** Such a command fails, and must list all servers.

**What remains.** Runs that share no server, listed or reached, see exactly what two intended clusters would show, so no rule can refuse them.
Two concurrent commands that each list another set of servers, with seeds that do not lead to each other, can still found two clusters. At least one then fails.

**Test.** `PartialInitTest.initRefusesToAddSeedsThatDoNotLeadToEachOther`.
