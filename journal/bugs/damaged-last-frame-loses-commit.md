# A damaged last frame beside one lost disk lost a commit unnoticed

A model tester found it in 1.2.0 (`leads/damaged-last-frame-loses-commit`). A payment was on two disks. After a power loss one disk was empty, and the other's last frame was destroyed.
The shard served without the payment, and `accept-loss` listed nothing.

**Cause.** [With one sync for each frame](../decisions/single-sync.md), `synced-sequence` followed the acknowledgement by up to a second. Until then a destroyed frame looked like a torn write.

| Option | Verdict |
|---|---|
| Write the sequence to another file without a sync | It was built first. It covers a killed process, and so the script, but not a real power loss. |
| Sync the sequence only while a voter is silent | A commit does not wait for the third voter, so that one may lack any of the newest frames. |
| Count a disk with a dropped frame as old if another is lost | A frame that is zeroed from its start leaves nothing to drop. |
| **Sync the sequence before every acknowledgement, as 1.1.0 does** | Chosen. Only a write that follows the frame's sync tells the two cases apart. It deletes the rule for each record, the background save and the second file. |

**Cost.** By the earlier entry's measurement, a log sync takes 1.3 ms instead of 0.6, a payment's p50 is 0.8 to 1.5 ms higher, and its CPU time 2 to 3%. That was not measured again.

**Tests.** `LostLogTailTest` and `ServerStorageTest.sequenceOfAnEntryIsSavedBeforeItsAcknowledgement`. The original script holds.
