# A later scan of a hash tag could miss its striped counters' snapshot

A model reader found that docs/guarantees.md had gained an exception for it.

## Cause

A scan of one hash tag pins one slot, and stripes are in others. The tag's other counters were read once, 100 ms after the pin. If the
caches had dropped the snapshot by then, or a stripe's shard was unavailable, a later scan got `UNAVAILABLE`.

## Fix

`CounterPrefetch` reads them before the first page, in rounds of 32. A shard that does not answer delays the page by 300 ms, and is
asked again in the background.

If that shard returns without its history, the later scan still fails. The alternative is to fail the first scan, which does not need the shard.

## Cost and tests

Every transaction that scans a hash tag now reads that tag's striped counters, which adds two round trips. These count as reads, so
frequent scans can merge a counter's stripes. Two cases of `LateScanTest` fail without the fix.
