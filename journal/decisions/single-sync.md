# A replicated commit syncs once

**Undone in 1.3.0,** because it [could lose a commit unnoticed](../bugs/damaged-last-frame-loses-commit.md). The rest describes 1.2.0, and a partial fix that was never released.

**Problem.** Each log sync was two `fdatasync` calls in sequence: the segment, and then `synced-sequence`, which reveals a destroyed log tail after a reboot
([zeroed-log-tail.md](../bugs/zeroed-log-tail.md)). The log was syncing 70% of the time, and replication was two thirds of a typical payment.

**Rule.** A frame waits for the second call unless all of its records are entries or releases of groups that can restore them: three voters or more in both the
newest and the committed membership, at cluster version 3. A rebooted replica of such a group recovers from all of its members anyway, so a missing tail makes it one old disk.
Other frames are recorded within a second, and at a clean stop.

| Option | Result |
|---|---|
| Decide once per server, at its start ([no-sole-voter.md](no-sole-voter.md)) | Needs a restart after `upgrade finalize`, and misses a small group that arrives later. |
| **Decide for each record** | The default is the strict rule, so a new kind of record is safe. Votes keep both calls, which costs an election about 0.5 ms a round. |
| Sync a copy of the frame in the second file at the same time | Keeps the old detection, but doubles the log's writes. Not built. |

**Cost.** `trust-disk`, and the check for two lost disks, miss a tail of under a second. Both need a second fault beside the destroyed frames. Nothing depends on the cluster's size.

A relocation now saves the number before its old segment is deleted, because its frame holds entries that are older than a second.

## Each change's own gain

One warm cluster whose settings changed every 3 s ([patch](../experiments/turn-pacing.patch)): 12 one-loop servers on 24 cores, zones 2 ms apart, 20,000 payments a second, no packet gap. One run, without steal time.

| Setting | p50, ms | p99, ms | A sync, µs | Syncs a second | CPU a payment, µs |
|---|---|---|---|---|---|
| Two calls, at least 1,000 µs between syncs | 6.5 | 12 | 1,263 | 745 | 538 |
| One call | 5.7 | 13 | 566 | 843 | 528 |
| **And at least 500 µs** | **5.0** | 10 | 613 | 1,340 | 521 |
| And no least interval | 5.1 | 10 | 620 | 1,451 | 520 |

The interval stays, because a disk that syncs in 50 µs would otherwise wake every loop 20,000 times a second.

On three servers at 90,000 payments a second, p50 with two calls and with one was 27.1 and 11.6 ms, and 42.0 and 39.4 ms, while the vCPUs waited 57 s for the host.
In a second pair of runs it was 8.3 and 9.8 ms, and 9.2 and 64 ms, where the runs with one call followed a stall of the disk. Those four comparisons show only the noise.

The batches of one frame now also share one task on their loop, instead of one each. That was not timed.

## What the missing call can lose

**It can lose an acknowledged commit where 1.1.0 stops.** A commit is on A and B only. B's last frames are destroyed, and its sync counter is gone. Then either A is down and an operator runs `trust-disk` on B,
or A's disk is lost too. Release 1.1.0 refuses the command in the first case, and waits for `accept-loss` in the second. `checks/bugs/storage/trust-disk-with-zeroed-tail.py` read the older value after `kill -9`.

**Fix.** Between a frame's sync and its acknowledgement, its sequence is written to `acknowledged-sequence`, without a sync. The page cache keeps it through a kill, a new container and an orderly reboot,
so those now detect exactly what 1.1.0 does. The cost is one write of 16 bytes for each frame, which was not timed. An invalid file is ignored, so a power loss raises no false alarm.
A start deletes the file once `synced-sequence` has the verdict, because a shortened log reuses its sequences.

**A power loss or a kernel crash remains, and one sync cannot cover it.** A power loss during a sync can keep any subset of its writes. Keeping all but the frame leaves the same bytes as finishing the sync and then destroying the frame.
The first must count as intact, or an ordinary power loss of two servers would need `accept-loss`. So only a write that is ordered after the frame's sync, and durable before the acknowledgement, tells them apart.

One sync stays, because that case needs a disk that breaks `fdatasync`, and a second failure.

| Option for that case | Verdict |
|---|---|
| The second `fdatasync`, as in 1.1.0 | Exact. It costs the first row of the table above: 0.8 ms of p50 and 2% of the CPU. In `SharedLog.syncBatches`, always save the sequence. |
| A mark in the same sync | A power loss can keep the mark without the frame, which is the false alarm above. |
| A copy of the frame in the same sync | It doubles the log's writes, and misses the destruction of both copies. |
| Commit on three frames, or on two with their marks | Exact, but each commit waits for the slower follower, which a large cluster serves only every 100 ms. |
| Refuse `trust-disk` after every power loss | That is the command's purpose. |
| Save the sequence more often | The frames that only two voters have are the newest ones, so it gains little. |
