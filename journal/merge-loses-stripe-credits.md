# A lost merge dropped all of a counter's credits

- **Found by** a model tester. One home replica stopped, reads made the store merge the stripes, and the other two home disks were lost.
  After `accept-loss` the balance fell from 2,640 to 233, although no client had written meanwhile.
- **Cause.** The merge deleted the stripes on healthy shards, and only a majority of the home shard had their sum.
- **Fix.** The planner starts no merge unless every voter of the home shard is receiving new entries.
- **Remaining.** A voter can fail between that check and the merge's commit. Funding and clients' writes also move the stripes' values home.
  Delaying the funding would not help, because the next debit would move them itself.
- **Cost.** While a home voter is down, a counter that is now read often keeps its slower reads.
- **Tests.** `StripePlanningTest.mergeWaitsForEveryReplicaOfTheHomeKey`, `checks/bugs/recovery/merge-loses-stripe-credits.py`.
