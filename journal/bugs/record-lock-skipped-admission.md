# A lock on the idempotency record exempted group transfers from admission

Unless stated otherwise, figures are from `bin/simulate deadlocks mix`: 200 wallets, three servers, hops of 1 ms, one seed. "Before" is `34bb33cc`.

## Problem

In `payments-production`, group transfers fell to 50 to 200 a second after one short stall, with 0.87 deadlocks per commit, and stayed there. Plain
`payments` recovered at once.

Only a transaction's very first exclusive lock needed a permit. `runIdempotent` locks its record first, so none of its transfers ever had one. With no
requests the pool had no backlog, and without a backlog the limit on the depth of waits was off too.

| 800/s, with a pause of 300 ms | Commits/s in the following seconds | p50 in the last, ms | Deadlocks/s |
|---|---|---|---|
| Before, without a record | 816, 827, 818, 806 | 17 | 0 to 3 |
| Before, `--record` | 125, 100, 68, 61, 79, 101, 99, 65 | 6,651 | 41 to 60 |
| After, `--record` | 766, 811, 832 | 17 | 1 to 3 |
| Before, `--record --explicit` at 600/s, with 400 ms | 90, 80, 53, 68 | 2,885 | 18 to 41 |
| After | 537, 603, 607, 618 | 26 | 0 to 4 |

The wrong guess was the rule that a request behind four waiters returns its permit. Bursts of 5,000 and 20,000 on unmarked wallets drained in spite of it.

## Options

| Option | Assessment |
|---|---|
| A lock on an absent key does not count | Not built. It misses a transaction that first locks an existing private key. |
| Every later request asks the pool, which knows the transaction | Not built. It adds a round trip to each step, exactly when the pool is full. |
| The depth limit alone, without permits | Not built. [Earlier](../measurements/wait-depth.md) it gave a fifth of the peak. |
| A permit for the first *congested* lock | Kept. It is the rule that shared locks already had, and replaces the separate one for exclusive locks. |

The grant says that its key was congested, and the coordinator and the client repeat that in later requests. The flag is false on uncontended paths, so those
messages need no envelope. It adds no message, at any cluster size. A client of release 1.1.0 does not send it, and takes its congested locks through the coordinator.

## What the record also distorted

| Effect | Change | Gain |
|---|---|---|
| A waiter for its first wallet counted as a blocked holder, which lowered the limit. | It no longer counts. | With `--record --customer-share 0.5` at 5,000/s, about 1,100 to 1,800 group transfers a second |
| A transfer's second customer is a third lock. The wallets' conflict rate would mark thousands of customers, and each would add permits. | Two conflict rates, and a chance mark counts by its share of the starts | Found by reading, and covered by `CongestedKeysTest`. Not measured alone. |

The first version counted no chance mark at all. With 5,000 wallets the pool then had four permits, and `RecoveryTest` failed.
