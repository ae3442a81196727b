# A lost merge dropped all of a counter's credits

- **Found by** a model tester. One home replica stopped, reads made the store merge the stripes, and the other two home disks were lost.
  After `accept-loss` the balance fell from 2,640 to 233, although no client had written meanwhile.
- **Cause.** The merge deleted the stripes on healthy shards, and only a majority of the home shard had their sum.
- **Fix.** The planner starts no merge unless every voter of the home shard is receiving new entries.
- **Other moves.** Funding, a put and a debit that the home value could not cover lost credits in the same way. A client's write now leaves
  the stripes alone, and stores its result less their sum at home, which may be negative. Funding waits like a merge, and the home
  shard repeats the check when it prepares either.
- **Remaining.** A voter can stop just before that prepare, unnoticed. Sending the stripes' prepares only after every home replica has logged
  its own was rejected on paper: the survivor would lack the outcome, the stripes' shards forget it after 13 s, and it would abort. They would
  have to retain outcomes for as long as any replica is down. Stripes that only grow would close the gap for funding, with a new stored format, but not for a merge.
- **Cost.** While a home voter is down, a counter that is now read often keeps its slower reads, and each debit beyond the home value locks all stripes.
  Spent credits stay on their stripe until the next funding, so an accepted loss on that stripe's shard can take the counter below a floor.
- **Tests.** `StripePlanningTest.mergeWaitsForEveryReplicaOfTheHomeKey`, `StripeLossTest`, `checks/bugs/recovery/merge-loses-stripe-credits.py`.
  `OpenCommitBugsTest` shows the remainder.
