# Permits for wide transactions

The marks of wide writes and the leases of several permits were later replaced by [a pool for large transactions](cycle-lifetime.md).

All figures are simulated, with one run a cell. "Before" is `8f122c5`.

## Problem

Oracle seeds `--large --wide` 9000001 (500 clients, 399 keys) and 9000005 (200 clients, 235 keys) did not finish 48 clients in 100 s. Both have 50 ms links, and
30% of their transactions lock 10 to 40 keys in each step. No cycle lasted 2 s.

A temporary patch printed the outcomes and the pool's state every 10 s. The oldest transaction kept changing, so none starved. It was thrashing: once the narrow
transactions were done, about 0.4 clients finished a second, for 8 to 19 victims. Of the other failures, about 100,000 of 105,595 in 9000001 were `OVERLOADED`.
In 9000005, about 9,900 of 10,941 were `ABORTED` at the limit on passing a queue's head.

Admission let too many run, for two reasons:

- **Most readers needed no permit.** [An upgrade storm](upgrade-storm-admission.md) is counted by key, from two upgrades of that key. Wide transactions mostly deadlock across keys.
  From 20 to 30 s of 9000001, the pool granted 49 permits while 6,320 first calls needed none.
- **A permit counted one transaction of any size.** The limit grows with the congested keys, to 35 for 399. That suits transactions with three locks, not 50.

| Forced, on the code before | 9000001: clients finished from 50 to 70 s | 9000005 | Victims from 60 to 70 s |
|---|---|---|---|
| Nothing | 28 | 21 | 317 and 158 |
| A limit of 4 | 27 | 19 | 318 and 170 |
| Every first request needs a permit | 59 | 26 | 133 and 125 |
| Both | 92 | 46 | 4 and 18 |
| Both, with a limit of 1: serial execution | 35 | 36 | 0 and 0 |

Serial execution keeps its 1.8 a second when only wide transactions are left, so the check's 0.48 is reasonable. The wrong guess was that aborting holders after a wait of
2 s took the oldest transaction's work. That rule ended at most a few attempts in 10 s.

## Choice

Load is now counted in locks instead of transactions. This adds no mechanism, but changes the permits' unit and extends their signal.

- A transaction uses one permit for every three congested keys of its first request, rounded down, and at least one. `RequestPermit` carries each shard's count, and `PermitLeases` sums them.
- A transaction with four locks on a shard is wide. Its write is a conflict if another wide one has read the key and itself waits to write. While over 2% of a shard's wide writes
  are conflicts, each makes its key's readers need a permit.

| Variant | 9000001: last client finishes, victims | 9000005 |
|---|---|---|
| Before | Failed, 6,379 | Failed, 3,491 |
| Only permits by key count | 330 s, 3,991 | Failed, 3,412 |
| Only the signal | Failed, 4,548 | Failed, 3,702 |
| Both (kept) | 230 s, 1,259 | 170 s, 1,579 |
| Both, with a permit for two keys | 220 s, 1,042 | 130 s, 1,035 |
| Both, but any other reader is a conflict, from 5% and six locks on | 220 s, 1,028 | 210 s, 2,093 |

Times are accurate to about 20 s. Two keys a permit would also charge group transfers double. Counting any reader would limit the readers of keys that one batch job updates,
although nothing deadlocks there. Marking only the key of a conflict leaked: a first request's call on a shard without a marked key takes its locks, blocks another
transaction, and is then admitted without a permit.

| Before and after | Failed seeds | Commits | Victims | Lock timeouts | Other failures |
|---|---|---|---|---|---|
| `--large --wide`, 20 new seeds from 9,100,000 | 1, 0 | 7,382, 8,263 | 48,780, 17,941 | 1,691, 2,563 | 451,233, 732,385 |
| `--wide`, 150 from 9,500,000 | 0, 0 | 29,622, 33,717 | 36,256, 27,044 | 3,272, 3,251 | 18,144, 17,766 |
| `--large`, 20 from 9,200,000 | 0, 0 | 11,670, 11,317 | 11,663, 11,673 | 1,961, 1,945 | 506,482, 498,351 |
| `--large`, the next 80 | 0, 0 | 97,798, 98,013 | 49,935, 47,725 | 11,981, 11,574 | 1,059,795, 1,039,164 |

The failure before was 9100002, with a cycle of 2,160 ms. The 20 seeds from 9,000,000 now pass. All ten workloads of `deadlocks grant-policy`, and the 48-server timeline
of docs/testing.md, print the same output as before.

## Costs and limits

- Wide storms get more refusals and more lock timeouts instead of victims.
- Towards their end the two seeds finish 0.7 to 1.3 clients a second, which is still less than serial execution. Keys are marked only as they are written, which takes 9000005 over a minute.
- A transaction that starts on one key and widens later uses one permit.
- One that starts on a quarter of a pool's keys can use all its permits, for up to 5 s if it stalls. The cost to narrow transactions beside it was not measured, and nothing ran on real processes.
