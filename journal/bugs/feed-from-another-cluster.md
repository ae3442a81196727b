# A feed took another cluster's commits

Model testers found it on server processes, with one stale seed whose address belonged to another cluster. When that server
restarted first, a subscription and a continuous backup took its commits and its position, and so skipped their own. When it
was running, its refusal ended them during any outage of their own cluster.

## Cause

A starting server accepts every handshake, because it does not know its cluster yet. It repeated the check only for transactions.
The client took any reply to its first ping as success, and passed a refusal on as `ERR`, which is final.

## Fix

- A server checks the handshake's cluster id before every request, and refuses the connection on a mismatch.
- After discovery, a client writes requests only once the ping has succeeded. That also protects it from a foreign server of release 1.0.0.
- After discovery, another cluster's refusal is `UNAVAILABLE`, for transactions too.

A cluster id in each feed reply was not added: a foreign server of release 1.0.0 would not send it, and a request that changes the
retention would already have run.

## Cost

A client reconnects to a starting server every 200 ms, instead of keeping one connection.

## Tests

Both cases of `ForeignClusterTest` fail without the client's change. `checks/bugs/client/feed-from-other-cluster.py`,
`feed-ends-at-foreign-seed.py` and `outcomes/foreign-cursor-skips-commits.py` show it on processes.
