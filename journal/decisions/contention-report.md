# Naming the cause of slow payments

With repeated 1 s locks, clients saw a p99 of 899 ms while the server's histogram said 15 ms, and nothing named the key afterwards.

## Which key

| Option | Assessment |
|---|---|
| Time every wait where it ends | Exact, but it adds work to each grant of a hot key, and a wait that has not ended is missing. Not built. |
| Record at coordinators | They know neither the blocker nor, in a commit, the key. Not built. |
| **Sample the queues at the shards' 25 ms tick** | Chosen. A request that does not wait runs no new code, and the lock table has no hook. |

A sample adds the queue's length times the interval, and blames the earliest holder. In the simulator, four waits of 1 s are reported
within 5%. Requests that wait for a permit are in no lock queue, so they are counted from the admission's list.

Memory is bounded by dropping the keys with least waiting, each minute and whenever 256 are tracked. A key's newest label always stays, or a
long blocker could never overtake eight earlier labels. A reader that waits on several stripes of a counter counts once for each.

## How long

The coordinator's timer started with an attempt. It missed the time that a command spent behind others of its connection, and all
failures. The RESP scheduler now times each command until its reply is written.

`redis-benchmark -c 16 -P 64`, one server with two loops, three alternating runs, in thousands a second:

| | `SET` | `GET` |
|---|---|---|
| Before | 387, 336, 355 | 693, 709, 765 |
| The other RESP changes, without timers | 398, 379, 351 | 729, 728, 775 |
| Both histograms for each command (a separate series; before: 351, 367, 347 and 641, 844, 758) | 337, 322, 305 | 623, 537, 552 |
| **The transaction histogram once for each batch** | 352, 340, 342 | 641, 660, 652 |

The remaining cost is about 0.3 µs a command. Counting a batch once in both histograms would remove it, but 500 delayed reads would then
weigh as much as one fast read, which hides the very delay that was missing. Counters for each loop with a Prometheus collector of their own would
also remove it, and were not built.
