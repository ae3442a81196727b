# A server with a full disk ran out of heap

A model tester found both cases.

| Case | Cause | Fix |
|---|---|---|
| A follower of 96 shards | Unsynced entries were limited only for each group. | While the memory budget is short, a loop refuses entries above its share of a quarter of the budget. |
| A rebuild | Each abandoned snapshot left a window of chunks in the store's queue. | An offer is refused while the previous one has unwritten batches. Queued chunks are charged to the budget. |

Dropping entries silently would make the leader resend its window after each rejection. So the acknowledgement says that the follower refuses
entries, and the leader sends only heartbeats until that ends. A leader of release 1.0.0 ignores this and resends.

- **Cost.** A follower that is short of memory and behind with its syncs may wait one heartbeat for the refused entries.
- **Tests.** `SlowPeerTest.fullDisk*`, `checks/bugs/storage/full-disk-*-heap.py`.
