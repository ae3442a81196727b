# Two fault schedules on nine machines gave four violations, all of `LOCK_TIMEOUT`

This summary was in `docs/testing.md`. [promise-check.md](promise-check.md) has the details.

Each schedule ran once on nine two-core VMs in three zones, under payments with spikes beyond their capacity. All had power
loss of one machine, of a zone and of all, splits, and clocks up to 600 s wrong.

| | `470dc38` | `7d16517` |
|---|---|---|
| Duration | 340 s | 385 s and 470 s |
| Other faults | A partition, an empty disk, a copied directory started beside its original, and a rolling upgrade to a test-only release with a rollback | Those, and kills, pauses, one-way partitions, an old disk, and a copy on another machine |
| Independent check | 3,394 commits, 3,666 snapshots, 1,694 cycles | 15,745 commits, 14,116 snapshots, 6,641 cycles |
| Settlement check | 57,959 commits, 3 restores | 210,076 commits, 6 restores |
| History check | 27,660 attempts | 144,501 attempts |
| Benchmark audits | 965,647 payments | 2,916,344 payments |
| Restore during a spike and power losses | 2,000,000 keys | |
| Violations | **4**, all of `LOCK_TIMEOUT` | 0 |

The four were pipelined `MSET` commands that got their predecessor's `LOCK_TIMEOUT` at once, without waiting 1.3 s themselves.

With each commit, two cycles took 2 to 2.6 s, while reads of their keys failed or were slow.
