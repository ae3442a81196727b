# What deleted keys cost afterwards

## A queue whose polls get slower

A consumer scans the first 100 keys of one hash tag and deletes them. Each poll stepped over the tombstones of all earlier
polls, so draining was quadratic. They stay in the write buffer until it is flushed, and then until they reach the last level.

| Option | Result |
|---|---|
| Flush and compact when a scan meets many tombstones | Not built. A flushed file spans all slots, so each queue would make the server rewrite its base level every few thousand deletes. |
| Replace a run of tombstones by a range deletion | Not built. As far as we know RocksDB seeks past a range deletion only in older levels, and a busy queue's tombstones are in the same write buffer. |
| Tell users to pass the last key as `FROM` | Works, but only for one consumer that keeps state. The default must not be quadratic. |
| **Remember the ranges that are empty** | Chosen. It writes nothing, and costs the writer one hash lookup a key. |

A scan within one slot counts the tombstones between neighbouring keys. Above 500 it registers the gap, so that the writer
shortens it at every put, and then confirms it on a new snapshot. A snapshot skips only ranges that were confirmed at or before it.
A put into the middle of a range loses the upper part, which the next scan learns again.

500,000 keys in batches of 100, one Java client, four servers on a shared, busy machine, one run each:

| | Fill | Drain | Poll, first and last 100,000 keys |
|---|---|---|---|
| Before | 25.0 s | 154.6 s | 21.0 ms, 30.0 ms |
| After | 10.7 s | 25.0 s | 3.8 ms, 2.0 ms |

The fills differ only through the machine's other load. A drain makes three times the requests of a fill. `DeletedKeysTest` checks the
count of tombstones instead of the time.

## A drained server's disk

Two causes. The log deleted segments only above its size limit, even those of groups that had left. And a replica's keys were
deleted by one range deletion, which RocksDB compacts only when later writes cause a compaction. A segment without any group's
entry now goes at once, and each deleted range is compacted. After a drain, a log of 65 MiB and a store of 20 MiB used to stay whole. Now the log has
33 MiB, as on a new server, and the store no table file.
