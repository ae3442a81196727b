# Behind a load balancer, the Python and Node.js clients retried at the stopping server (the rest of KB210)

**Found by** a model tester: `access/retries-reuse-removed-server`.

**Symptom.** A client has one address, that of a TCP load balancer, and its connections lead to a server that is then removed. 9 of 12 calls failed at their deadline with `... is shutting down`.
After SIGTERM, 1 of 3 failed. These are the tester's counts.

**Cause.** The refused connection returned to a LIFO pool. With one address, the retry took the same connection, so the load balancer never chose again.

**Fix.** A reply that ends in `is shutting down` closes its connection and the idle ones of that address, which is then avoided for 5 s like a failed one.
The Node.js pipeline takes no further command and closes after its last reply, so that its pending commits keep their outcomes.

**Options rejected by reasoning, without measurements.**

- Close only the refused connection. Each of up to 128 idle connections would then cost one attempt and its backoff.
- Close a connection after any `UNAVAILABLE`. That would also leave a cut-off server, but every retry during an election would cost a TLS handshake.
- Abandon the pipeline. Its calls would resend to the same server at once, each with an unknown outcome.
- Treat the refusal as a failed connection in Node.js. That rejects the calls that wait for a lease for 5 s, although the load balancer has healthy servers.

**Cost.** Behind a load balancer, idle connections to healthy servers close too, and are opened again on demand. A successful call does no further I/O.

**Tests.** `LoadBalancerTest` in Python, and the two "shutdown refusal" tests in Node.js, use a mock server, and failed before the fix. The script now has 0 of 12 failures, and 0 of 3 with `--sigterm`, in one run each.

**Open.** A connection to a cut-off server behind a load balancer is still reused, because the clients do not distinguish its `UNAVAILABLE` from that of a shard without a leader. That follows from the code, and was not run.
