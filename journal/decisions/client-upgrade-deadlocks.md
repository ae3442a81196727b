# Upgrade deadlocks that do not form twice

## Problem

In `upgrade-storm`, 500 clients read 4 of 20 keys with shared locks and then write them. They committed 8 transactions
in 8 s, where four clients committed 1,392.

## Options

Commits in 8 s on three local one-loop servers, beside 200 payments a second. Each is one run on a shared machine with
a load average of 24 to 50, so only large differences count. Each row adds to the one above.

| Change | 4 clients | 500 clients |
|---|---|---|
| None | 1,392 | 8 |
| A retry reads exclusively what it wrote | 2,875 | 23 |
| It locks those keys one by one, in key order | 2,439 | 475 |
| First attempts do so too, for keys that any call has upgraded in an abort | 4,064 | 4,500 |

Wrong guess: that the first change would suffice. Its parallel exclusive requests deadlock each other, and every new
call still joins with a shared lock.

## Choice

The last row, with a threshold. Without one, a single deadlock would make later readers exclude each other, and a
program whose readers wait for each other would hang. A label's key counts as contended after 16 more aborted than
committed upgrades, and stops when most of its readers no longer write it, or after 5 s unused.

| Clients | Commits in 8 s, three runs | Calls that failed with `OVERLOADED` |
|---|---|---|
| 4 | 1,679, 2,073, 2,752 | 0, 0, 0 |
| 500 | 2,032, 2,994, 7,449 | 0, 5,314, 0 |
| 1,000 | 1,905, 3,331, 885 | 30,756, 0, 103 |

No payment failed. The third run of 1,000 clients is below half of the four clients' rate. These runs preceded the
changes to the servers' lock scheduler and admission. In the simulator, 100 clients commit 1,000 calls with 238 aborts,
or with 523 if they read one key at a time.
