# One loop for each replica lowers latency in bursts, but three loops are better over five minutes

**Decision.** Local clusters have three loops on four CPUs again, like `probekv server`. `--loops 6` still selects a loop for each replica. Both held 140,000 payments a second for five minutes
in one VM, [one run each](../measurements/sustained-2.0.0.md). Three loops had a p99 of 12 to 17 ms at 67 µs a payment, and six had 19 to 43 ms at 76 µs. Six loops leave 1.2 cores idle
instead of 2.4, so merges compete with them. The rest of this entry is the earlier choice of six, from steps of 5 s, which end before the first merge.

**Problem.** With three loops and six shards, each leading loop also followed a shard and was 98% busy, while a server's third loop was a third busy.

## Options

| Option | Verdict |
|---|---|
| Move a replica to another loop when its role changes | Not built. Its Raft state, log writer, value table and every message's route belong to a loop, and would move during a failover. |
| A fixed table for each server, with all followers on one loop | Not built. It would save about 2 µs of wake-ups against the next row (estimated), and after a failover that one loop would lead as well. |
| **As many loops as shards** | Chosen at first for local clusters of three servers. It needs no new mechanism: the kernel balances the threads, and a survivor leads each further shard on a thread of its own. |
| Nine shards, so that every loop leads | The lowest p99 up to 160,000 a second, but 5 µs dearer at saturation, because more payments use two shards. |
| Nine loops and nine shards | The worst p99 at 140,000 and 160,000 a second: 27 threads wait for 12 cores. |

Loops of equal index connect to each other. So with a loop for each shard, a leader's peers are always following loops, which then read and decode its prepares for the other leaders.

That default applied while the leaders left half of the CPUs to other threads, and each server had 1 GiB. `probekv server` keeps three quarters of its CPUs, since it does not know the shards when it starts.
In larger clusters a server's shard ids are arbitrary, and would collide on its loops.

## Measurements

[rate-steps.py](../experiments/rate-steps.py) ran `payments` in steps of 5 s on 12 of 32 otherwise idle AMD EPYC vCPUs. **Each row is one run of under 40 s, so none is a sustained rate.**
Every audit passed. These are `884df1a4` with three client threads, and the vCPUs waited under 0.4 s for the host. Cells are the range of each second's p99 in ms, and the failed payments.

| Loops, shards | 140,000/s | 160,000/s | 180,000/s | 200,000/s | CPU at 200,000/s, µs | The six busiest loops then: user, kernel |
|---|---|---|---|---|---|---|
| 3, 6 | 31 to 627; 27 | 330 to 799; 58,629 | 115 to 223; 3,732 | 164 to 811; 17,688 | **46.6** | 26.2, 3.2 |
| **6, 6** | 14 to 72; 0 | 16 to 87; 0 | 20 to 356; **0** | 73 to 281; 4,543 | 51.2 | 23.8, 3.9 |
| 3, 9 | **16 to 26**; 0 | 16 to 108; 0 | 48 to 88; 4,234 | 159 to 436; 7,926 | 56.1 | 26.6, 2.4 |
| 9, 9 | 66 to 326; 2,536 | 86 to 208; 4,049 | 118 to 406; 7,155 | 140 to 262; 7,540 | 59.2 | 19.4, 3.5 |

All four committed about 197,000 a second in the last step. Later runs of six loops, with [urgent work](urgent-work.md):

| Commit, client threads | Offered | Committed | p99 of each second, ms | Failed | CPU, µs | Leading loops' wait for a CPU |
|---|---|---|---|---|---|---|
| `06551255`, 3 | 170,000 | 170,000 | 22, 26, 28, 18, 16 | 0 | 60.5 | 7% |
| | 195,000 | 193,000 | 80, 94, 49, 44, 83 | 0 | 54.9 | 10% |
| | 220,000 | 188,000 | 254 to 643 | 135,858 | 53.1 | 10% |
| `3fbef9ab`, 4 | 190,000 | 184,000 | 111 to 479 | 44,499 | 56.3 | 11% |
| | 215,000 | 212,000 | 61 to 150 | 14,248 | 48.7 | 7% |
| | 240,000 | 213,000 | 184 to 553 | 147,741 | 48.2 | 8% |

**The evidence is thin.** It is one undisturbed comparison, made before urgent work, which may have removed the failures of three loops by itself. Six loops cost 4.6 µs more at saturation and
9 µs more at 140,000 a second, and use about 10.3 cores at every rate from there on. That leaves compaction less room, and the [sustained runs](../measurements/sustained-six-loops.md) missed.
`payments-production` is undecided, and twelve loops on 24 cores were not timed; they only passed an audit through a kill and a restart.

With more loops than CPUs, the mean busy share that `status` uses for its warning about a zone's loss stays near 45%, so that warning did not appear. A server now reports the utilization of its CPUs instead if that is higher, up to three times its loops', so that other processes cannot make an idle server look busy.

## Runs that measured the host

| Settings | Committed a second in the steps, thousands | The vCPUs waited, s |
|---|---|---|
| 3 loops, 9 shards | 151, 150, 156 | 92 |
| 3 loops, 6 shards | 137, 134, 142; and 141, 141, 133 | 82; 22 |
| The same, at a constant 170,000/s | It ended during its warm-up | 263 |
| 6 loops | 109, 123, 160 | 246 |
| 6 loops without [held requests](client-packets.md) or the reused buffer | 137, 146, 134; and 147, 95, 66 | 96; 114 |
| 6 loops with a packet gap of 1 ms | 116, 128, 112; and 91, 79, 59 | 114; 338 |
| Production, 6 loops | 64, 66, 68 | 208 |
| Production, 3 loops | 86, 109, 122 | 122 |

Production with six loops and a gap of 1 ms had a wait of only 7 s. It committed 90,000, 109,000 and 112,000 a second, and no second met the SLO. Its leading loops waited 15 to 20% of the time for a CPU.
Since three loops reached 122,000 on a disturbed host, they may well be better for production.

## Wrong guesses

- **That five client threads collapse the cluster.** The first two runs of the first series had five, and committed only 121,000 to 148,000 a second, with three and six loops. But they were also the first
  in a new VM, and the only ones with a wait for the host (5.8 and 2.5 s). The cause was not separated.
- **That idle loops were idle capacity.** The twelve following loops, the log and the store need over four cores at 200,000 a second. Only less CPU in all raises the limit.
