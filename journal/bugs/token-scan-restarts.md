# `TXN.SCAN` failed when any server with one of its pins restarted

A model reader found it in [scan-restarts.md](../decisions/scan-restarts.md). Only the Java client asked shards to retain a snapshot, and resumed it.

## Fix

The token's server now does both, with the client's rules in `ScanRetention`.

A long scan summed every striped counter before its first page, which would have made RESP's small pages slow again. A scan of all
slots now sums each page's counters, since its resumption pins all slots again.

A restart of the token's own server still ends the token, with `UNAVAILABLE`. A cursor could carry the snapshot to another server, which was not built.
The manual promises a rollback when the connection of a token's latest command closes, which that restart usually causes, and that the token then repeats its error.
If that connection was to the token's server, the two promises contradict each other, so no protocol keeps both. If it was to another, the restarted server
cannot tell an open token from one whose error it had just reported: an error such as a shard's outage cannot be logged on the shards. That needs a
durable record of each token on its server, or on a majority, and the manual of 1.0.0 already gives `UNAVAILABLE` for this case. It was not built.
A new token cannot continue either, since programs that use a cursor in a new transaction expect a new snapshot. `OpenRespBugsTest` has the case as an expected failure.

## Cost and tests

A RESP scan of several pages now logs three records on each shard, and takes one of its 16 retained snapshots. A page can wait 30 s
for an outage instead of failing after 2 s. `TokenScanTest` fails without the fix.
