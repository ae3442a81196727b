# A lost merge dropped all of a counter's credits

- **Found by** a model tester. One home replica stopped, reads made the store merge the stripes, and the other two home disks were lost.
  After `accept-loss` the balance fell from 2,640 to 233, although no client had written meanwhile.
- **Cause.** The merge deleted the stripes on healthy shards, and only a majority of the home shard had their sum.
- **Fix.** The planner starts no merge unless every voter of the home shard is receiving new entries.
- **Remaining.** A voter can fail between that check and the merge's commit. Funding and clients' writes also move the stripes' values home.
  Delaying the funding would not help, because the next debit would move them itself.
- **Cost.** While a home voter is down, a counter that is now read often keeps its slower reads.
- **Tests.** `StripePlanningTest.mergeWaitsForEveryReplicaOfTheHomeKey`, `checks/bugs/recovery/merge-loses-stripe-credits.py`.

## Failed attempts at the remainder

A client's write can leave the stripes alone, and store its result less their sum at home. With funding that waits like a merge, that loses no
credit. But the home value turns negative, so every later debit must lock all stripes.

| Variant | `RecoveryTest`, whose p99 is about 330 ms |
|---|---|
| No client's write moves credits | 0.5 to 3.2 s before any fault, and payments failed |
| The same, but it rewrites the stripes so that they are released early | 1.3 to 3.7 s |
| It moves them unless the home shard refuses, because a voter would miss that | 444 ms after a cut. The planner merged hot counters. |
| The same, and a counter keeps its layout for 2 s after the voter's return | 442 ms |

A model tester ran the first with one of three servers down. Covered debits were 12 to 19 times slower, and half of them failed. The others share that
path, so all were undone: one server down is common, and two lost disks are not. A fix needs a second number in the home value, the stripes' sum that
it may already spend, so that funding changes no stripe. That changes the stored format and every reader of it, and was not tried.
