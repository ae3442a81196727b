# Scans that survive restarts

A scan's snapshot was a RocksDB view in each leader's process, and a transaction in one coordinator. A restart of any of them ended it, and
the scan started again. The missing rule: state that must outlive a process is replicated state.

| Option | Assessment |
|---|---|
| `scanResumably`: continue at the cursor on a new snapshot | Built first, and now deleted. A sum of balances was wrong after any restart. |
| A view on every replica | It survives one failure, but no rolling restart and no move. |
| A RocksDB checkpoint for each scan | It flushes the memtables for each scan, and the scan waits until that very server returns. |
| Keep all versions for some hours | Every payment would pay for scans that may never run. |
| Replicas store the values that they replace while a scan runs (chosen) | No cost without a scan. The values are in the shard's metadata range, so checkpoints, replica snapshots and moves carry them without new code. |

## Details

- Followers keep no history, and the snapshot's timestamp is already past when it is logged. So there are two records. The first starts
  the copying, and the second has the leader's values of the keys that changed before that. One record would miss the commits between its proposal and its application.
- A follower need not have cached a key that it overwrites. The checkpoint then reads the earlier value on the store's writer, never on a loop.
  The key filter answers for most new keys.
- Each replica deletes expired keys by itself, so one that lags could have deleted a key that the snapshot has. Deletion now trails the
  replica's own log by 5 s, and an older snapshot is not retained.
- A striped counter's stripes are on shards that a scan of one hash tag does not retain. The second record therefore has the sum.
- The client supplies the timestamp when it resumes. Only a retained snapshot may answer, so a wrong timestamp moves no clock.
- A split copies the child's values in the fork's batch. Keys ordered by slot would need no copy, but 65,536 range deletions for each scan.
- Retention starts only when a page has a successor, so a scan of one page logs nothing.
- RESP's `TXN.SCAN` is not covered: its token names one coordinator.

## Results

- In 40 seeds of the fault simulation, 201 slow scans equalled the feed's replay. Three failed, because a leader's cache lacked the snapshot when the
  retention began; for two of them the leader had just changed.
- On three idle servers, a scan of 2.1 million keys took 4.3 s. With `kill -9` of a server it took 4.2 s, and paused for 166 ms.

## A cache that drops the snapshot during the retention

With a 4 KiB cache, the undo log was shorter than the three round trips from the pin to the second record. All 8 newer snapshots failed alike, and the next leader
change ended the scan (seed 88502349, and 1 of 60 seeds with the heavier load of named snapshots). The pin already has the values that changed until then. So the leader
now extends that set at each write, for up to 5 s and 4 MiB, and the second record is built from it. Only a leader without the pin reads the undo log.
Holding the undo log instead would have let one scan stop the eviction of a whole loop.
