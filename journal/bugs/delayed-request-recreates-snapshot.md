# A delayed request created a deleted snapshot again

**Found by** seed -10095099965 at `cfa342f4`. A forwarded `CreateSnapshot` arrived 50 s late, 3 s after the snapshot's deletion. The name came back with a later time, and a scan that had named no timestamp read that state.

**Cause.** A repeat was recognized only by the catalog entry with its request id, which the deletion had removed.

**Rule.** The catalog keeps the request ids of the last 64 snapshots that were deleted, expired or replaced, and refuses their copies. That adds at most about 600 bytes to each copy of the catalog, at any cluster size.
A copy that is delayed through 64 further removals can still create its snapshot again. Readers that name the [timestamp](../../docs/snapshots.md) get an error then.

The listed seeds also run before finalization. This one, the first of the snapshots' range, failed there: simulated connections do not refuse requests of a later cluster version, as real ones do, so the load created snapshots that it could not read.
That load now needs a finalized cluster, like the record expiries of `RepeatLoad`.

| Rejected | Why |
|---|---|
| A deadline in the request | The client does not have the cluster's time, and a snapshot can be deleted before any deadline. |
| The request names the catalog version that its client saw | It covers any delay, but needs a listing first, and a retry whenever another snapshot was removed meanwhile. |
