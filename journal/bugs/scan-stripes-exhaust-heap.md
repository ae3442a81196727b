# Small scans read every stripe, and exhausted the heap

A model tester found it on server processes: 24 scans of ten keys each, over 4,000 striped counters on 129 shards.

## Cause

Before its first page, a scan read all counters of its prefix at once. That was a million stripes, and none was charged.

## Fix

- A scan reads 32 counters at a time. One that has pinned every slot, and is not retained, reads only those of its page.
- Snapshot reads charge their stripes to the memory budget.
- A scan of a range lists about 4,096 stripes to choose its timestamp. Beyond that it asks every shard.

## Cost

A retained scan needs two round trips for every 32 striped counters before its first page.

## Tests

`ScanRestartTest.pageWithoutACounterReadsNoStripe` fails without the fix. `checks/bugs/core/scan-stripes-exhaust-heap.py` shows it on processes.
