# 5,619 of 5,620 new seeds passed on the flat data path

The seeds ran at `bc568736`, from 88,001,000 in each range of `bin/simulate --help`. That is a quarter of the planned 20,000.

| Simulation | Passed |
|---|---|
| Whole cluster under faults | 5,099 of 5,100 |
| `raft` | 400 of 400 |
| `restarts` | 60 of 60 |
| `deadlocks oracle` | 60 of 60 |

No seed lost a commit or gave a wrong answer. The simulator's store models neither sorted runs nor their write buffer.

**Seed 88502349 fails, and is open.** A slow scan gets `UNAVAILABLE ... has not retained the scan's snapshot` after a failover. Its cache has 4 KiB. Two of the three shards answered the request to
retain the snapshot with `TOO_OLD`, about 80 ms after its timestamp, and the scan continued on its pins alone. The [value table](../decisions/value-table.md) keeps less history than the
version cache did when it is small, so that is the first suspect. It was not confirmed, and the seed has another run on earlier commits.
