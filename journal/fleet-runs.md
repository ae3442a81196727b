# Runs on 12, 48 and 400 machines

All figures are single runs on two-core virtual machines whose traffic goes through user-space tunnels on
the same cores. [Performance](../docs/performance.md) has the final figures. The runs used about 875 core-hours.

## 12 servers

| Offered | Committed | p50 | p99 |
|---|---|---|---|
| 4,500/s | 4,490/s | 19 ms | 58 ms |
| 15,000/s | 14,995/s | 34 ms | 99 ms |
| 30,000/s | 29,913/s | 56 ms | 566 ms |

`probekv check` and `payments` at 1,000/s then ran together for 130 s through the power loss of one
machine, of one zone and of all machines, a zone partition, a one-way partition, and clocks set 40 s ahead
and 30 s behind. The history check (20,309 commits) and the audit (126,333 payments) passed. Commits resumed
8 s after all machines lost power.

## 48 servers

This size reproduced the [fan-in](fan-in.md). At the fleet's rate per server, 18,000/s, p50 was 25 ms and p99
68 ms with the machines 60 to 70% busy. Two bench machines were themselves near their tunnels' limit; eight
lowered p50 from 31 ms. The C2 compiler took 20 to 30% of a core for minutes, so later runs used C1 only.

## 400 servers

| Run | Build and settings | Result | Cause |
|---|---|---|---|
| 1 | Relays for commit messages | Collapsed at about 40,000/s | Four machines had lost links to many peers. Each transaction in doubt queried three replicas four times a second, and followers answered each query. One server sent 689,000 messages/s. |
| 2 | Backoff for queries and leader searches; restarted on the same data | 50,000/s held; about 53,000/s committed of 100,000/s | After the restart 210 servers led nothing and 82 led six shards, because balancing was off. |
| 3, 4 | New cluster, C1 only, 120 open transactions per loop | Collapsed at 75,000/s and at 100,000/s | The top merchant's leader spent seconds per turn. Every forget query scanned all prepares (16% of its CPU) and every vote query scanned a chunk of commits (12%). |
| 5 | Both indexed; all non-Raft traffic relayed; 150 open transactions | 122,000/s of 125,000/s. 145,000/s of 150,000/s for 10 s, then 38,000 to 79,000/s | The top merchant's loop saturates; then detector messages (up to 36,000/s from one server) and recovery add to it. |
| 6 | The same at 100,000/s, stopped after 2 minutes | p99 4 s | More machines lost links. A settlement kept a merchant's lock with 6,428 waiters, apparently in doubt over such a link. |
| 7, 8 | Messages detour through a third server; 396 servers | The published figures | |

The audit passed in runs 1, 3, 4, 5, 7 and 8. Run 1's resolved 218,338 unknown outcomes, and four machines
were destroyed and every server killed before its result was read. Runs 2 and 6 were stopped before their audit.

## Wrong guesses

- The fan-in of normal traffic was expected to bind first. With relays it did not. The messages that start
  when a hot shard is slow did: each is harmless on 3 servers and is multiplied by 400 coordinators.
- The simulator has no CPU model, so it showed none of these collapses.
- The admission signal is a loop's turn duration. It does not see packets that queue in the kernel or a
  tunnel, which is why the runs needed `--max-open-transactions`.

## Open

- Group transfers hold their locks for about 250 ms at 100,000/s. That is past the thrashing point of 2,000
  wallets, and contention admission then completes only 50 a second, far below what the wallets allow.
- Above about 145,000/s the top merchant's shard falls behind within 10 s, and does not recover while the
  load lasts. A settlement of that merchant, which drains hundreds of add holders, is the suspected
  trigger; it was not isolated.
- The balancer, the default JIT compiler and the default `--max-open-transactions` were not run together at this size.
