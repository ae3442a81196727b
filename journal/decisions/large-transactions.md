# Transactions of 100,000 keys

A payroll for 5,000 employees with statement rows passed the limit of 10,000 keys. The runs below had three servers with one loop and
12 shards on four virtual CPUs, at a load average of 20 on 32. Every key was read back after each commit.

## What broke when only the limit was raised

| Failure | Cause | Change |
|---|---|---|
| A locking read and a commit of the same keys got `OVERLOADED` for 30 s on an idle 1 GiB heap | Coordinator and shards each charged the overhead of a key twice, and the transaction's own 90 MB counted against it | The overhead counts once. A holder of 1 MiB or more is refused only for the bytes of others. It now commits with 512 MiB. |
| A shard would always refuse more than 50,000 uncached keys (read from the code) | The limit of the queue of loads | An empty queue accepts any load. |
| `MULTI` with 100,000 `INCR` exceeded 16 MiB | 48 bytes of overhead for each argument | 32 MiB |
| Deadlocks were slow | One stalled hold and one shortcut for each contended lock, every 200 ms | Locks with the same holders and conflicting waiters count as one. |
| Two transactions that upgrade the same keys nominate a cycle for each key, and each check searches all waiters (read from the code) | | One nomination for each other transaction |

| Two transactions of 100,000 keys, until both have committed | Before, ms | After, ms | The victim's error, ms after the start |
|---|---|---|---|
| One holds a key, the other the rest | 5,417 and 3,670 | 2,211 and 1,577 | 1,100 and 577 |
| Each holds half | 3,206 and 2,190 | 1,274 and 1,309 | 604 and 518 |
| Both read all keys and then write them | Not run | 3,429 and 2,041 | 1,996 and 1,063 |

The heaps were 3 GiB before, and 1 GiB after (2 GiB in the last row). The runs were not alternated.

A lock with a waiter that only the queue's order blocks is never merged: a reorder ends one such wait, so N merged locks would take N periods.

## Rejected

- **Exempting every holder's own bytes.** Holders of 64 KiB then filled the budget just beyond three quarters, where the quota of their
  connection refuses its payments. `BulkWorkTest` found it.
- **A queue of 150,000 loads.** It triples the wait behind a full queue, for a case that a retry covers: loaded keys stay cached.

## Other runs

- A server was killed during six idempotent transactions of 100,000 adds. One was retried and took 1,067 ms, and every key was 1. The payments' audit passed.
- The change feed delivered all 42 large transactions of that run, and its continuous backup restored 2.7 million keys.
- 100,001 keys got `ERR` after 26 to 373 ms, through each interface.
- 100,000 concurrent reads of one key each take 2.8 s, and 10,000 take 0.5 s. The lists of a transaction's calls are searched linearly, but replies come nearly in order.

## What remains

- A queued lock has a queue of its own, which the memory budget does not charge.
- With 1 GiB, a second transaction of 100,000 keys gets `OVERLOADED` for as long as the first holds its locks.
