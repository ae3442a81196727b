# Three faults of a disk's reads were handled wrongly

A model tester injected them with a preloaded library.

| Fault | What happened | Fix |
|---|---|---|
| Reads hang (`reports/hung-reads-keep-leaderships`) | The server kept its leaderships, because a miss was timed only once it ended. | A loop reports the age of its oldest unfinished read with that of its checkpoint write. The signal is now called `store stall`. |
| One sector is unreadable (`reports/unreadable-sector-crash-loop`) | Every start failed on it, and nothing was rebuilt. | An I/O error records the file that it names. The next start quarantines the state if one block of it fails four reads in 3 s, while a distant one is readable. |
| An error that passes | RocksDB reports any failure to open a table as a corruption, and `Files.exists` reports one as a missing file. Both quarantined intact data. | Neither counts as damage any more. |

Counting failed starts was rejected: a supervisor's quick restarts during an outage of the whole disk would quarantine intact data, on several servers at once.
A bad sector in a file of one block, such as `CURRENT`, still fails every start. The repair rebuilds all replicas of the server, not only the block.

Tests: `HungReadTest` and `SuspectFileTest`. Both original scripts hold: no request fails after 30 s, and the server recovers at its second start. `/ready` of the server with hung reads stays 200.
In 38 starts with one failed `open`, `read` or `stat` each, 25 failed and none quarantined anything.
