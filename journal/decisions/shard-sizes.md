# Key counts and sizes per shard

Operators could see only a server's total file size. The counts must cost a transaction nothing.

| Option | Result |
|---|---|
| A running count | Not built. A blind write would need a read to learn whether its key is new, and a split would need a scan. |
| A continuous background scan | Not built. It is exact but stale: at 1% of a core, a pass over 15 million keys would take many minutes and read the whole store. |
| RocksDB's write buffer statistics | Not used. They count every checkpoint of a hot key. |
| **File metadata, and a bounded count for small shards** | Chosen. Metadata alone is worst for a small shard: its writes are in no file for a minute, and up to four files hold each key. |

| Data | True keys | Reported |
|---|---|---|
| Written once, two shards in one file, after a restart (`ShardSizeMonitorTest`) | 30,000 and 120,000 | Within 2% |
| 6 shards, 100,000 customers with 4 old records each, at the end of 200 s at 1,000 payments/s | 721,637 by `backup` | 683,158 (-5.3%) |
| The same, after an idle minute | 721,637 | 773,692 (+7.2%), since rewritten balances are in several files |

That is one run. The thread used at most 2.1 s of CPU in the servers' 552 s. Its effect on latency was not measured.

The size is a new field of `InspectReply.Replica`. No released Java client decodes an `InspectReply`; only the commands do.
