# The Java client's call queue

In the one-machine spike the generator reached 250,000 calls in flight, and its backlog outlived the spike.

## The cause

New calls shared Netty's task queue with the flushes and timers of running transactions, and Netty 4.2 runs tasks for up to 1 s before
it reads a socket. A backlog of new calls therefore delayed each step of each lock holder, and nothing limited its wait.

## Options

| Option | Verdict |
|---|---|
| Refuse on the caller's thread behind 1,024 calls and 100 ms ([patch](call-backlog.patch)) | It refuses a large batch that the cluster can take, and lock holders still wait behind the backlog. |
| A queue of its own, 256 starts in a turn, and a 50 ms limit only in overload | Chosen. |
| Overload begins with a coordinator's first refusal | Rejected without a run: after a failover, retries absorb refusals and no call fails. It begins with the first call that fails. |
| Refuse only arrivals | Rejected without a run: at five times the capacity, a queue whose head is 50 ms old holds 250 ms of work. |
| Refuse only on the loop | Rejected without a run: the loop would run every refusal's callbacks, which has no bound. |
