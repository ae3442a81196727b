# A backlog of prepares stalled a hot shard's three servers, long after its cause

**Found by** a run on 400 servers, which failed 9 to 13% of 150,000 payments a second without a fault, with turns of up to 43 s. A model tester then showed it on twelve servers and six CPUs:
after the disks of a hot shard's followers had stalled for 25 s, 70 to 94% of the payments still failed 15 s later, and one run never recovered.

**Cause.** Nothing bounded the sum of the prepares, since every limit was a sender's, and a leader's answers to probes looked like health. Each tick visited all prepares, and the poll for urgent work ran that tick again after every millisecond of a turn.
Recovery then repeated a query for each of them, up to every 50 ms. The placement group was not the cause; three fee accounts happened to share its servers.

**Fix, options and costs:** [a bounded backlog](../decisions/bounded-backlog.md).

**Tests.** `BoundedTurnTest` on real loops; `PrepareBacklogTest`, `PrepareCapTest` and `HotShardStallTest` in the simulator; `PrepareLimitTest` and `RetryPolicyTest`.

## The original scripts

RESULTS

**Not repeated on 400 real servers.** Two further causes of that run are unchanged: a saturated counter gains stripes too slowly and its server sheds too little, and a slow follower lowers its leader's start rate.
