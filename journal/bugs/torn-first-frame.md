# A power loss in the first start quarantined the empty state

An [independent check](../measurements/independent-check-of-sorted-runs.md) stopped a first start before its first log frame was durable. The next start took the segment for damage. Nothing was lost.

A segment of zeros was already accepted, but not one with a torn frame. `synced-sequence` is saved as 0 before that frame, and is raised before anything is acknowledged.
So a lone first segment beside that 0 is now deleted, whatever it holds. `ServerStorageTest.firstStartWhoseFirstFrameIsTornIsNoDamage` shows it. `PowerLossTest` is still only a patch.
