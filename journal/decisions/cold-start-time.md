# A cold start takes its time from the shards' logs, and a lease would stop shards that serve today

## Problem

After a restart of all servers with slow wall clocks, the feed could still order a later commit first. The
[previous rule](../bugs/time-goes-back-after-restart.md) took the highest saved time, once the silent servers formed no quorum in the map.
It rested on two copies of what the logs know, and both can lag:

| Copy | Lags when | Test in `ColdStartTest` |
|---|---|---|
| The `clock` file, as a bound on the log's timestamps | An old disk recovers its replicas and restarts before it has the time | `oldDiskThatRecovers...` |
| | A follower acknowledges entries before it has the time (new) | `followerThatAcknowledges...` |
| | A server commits after a pause, and stops before its next save (new) | `commitBetweenAPause...` |
| The map, as the list of quorums | A disk is lost, and the other server of its quorum was promoted in no map | `voterThatIsInNoMap...` |
| The map, as the list of shards | A split is in no map, and no answering server has applied it (new) | `childThatIsInNoMap...` |

The cases marked new were found by asking what the rule assumes. Each waiting server also asked all others ten times a second.

Two more goals: one missing machine should not stop every shard after a power loss, and no failure that a cluster survives today may stop more shards.

## Those two goals exclude each other

Suppose that timestamps follow real time, and that all three of these hold:

- **A.** Two voters of a shard keep committing while all other servers are down. That is so today.
- **B.** The order is right with any wall clocks and one old disk.
- **C.** After a power loss, the shards without a replica on the one missing machine resume by themselves.

In run 1, all servers lose power at time T, and all but server a start a minute later. By C, they commit at about T + 1 minute.
In run 2, a and b keep running, and by A commit at T + 1 hour. Then they stop. All but a start with wall clocks that are an hour behind, and b starts on a copy of its
disk from time T. Every running server has the same disk, clock and messages as in run 1, so it commits at T + 1 minute. That contradicts B.

B is never given up, and the constraint demands A. So C is out: **the wait after a power loss stays**, and `status` names the server and `trust-disk`.

## Options

| Option | Order | Resumes without one machine | Stops shards that serve today | Built |
|---|---|---|---|---|
| Saved times and the map's quorums | Wrong in the five cases | No | | Before |
| A lease of 10 s from h servers in each of two zones, where h is a majority of the zone and at most 6 | Right | Yes, and without a zone at 400 servers | All, after two failures in different zones of six servers, which today stop a quarter. It needs another rule for one zone. | No |
| A lease of 10 s from any three servers; none in a cluster of three | Right | Yes, but not without two | All, once only two servers are connected. Today those two serve half of the shards of four servers, a quarter of those of six, and at most 12 of the 1,600 of 400. | No |
| Slow the time while the lease is not renewed | Wrong across a partition, where both sides run at one rate today | Yes | After 10^7 timestamps. The collection of outcomes and record deadlines stop with the time. | No |
| Resume at once, and repair the order when the missing shard returns | Right only if the feed rewrites timestamps | Yes | None | No |
| Wait only while the feed is on | Snapshot timestamps go back | Not in production, which has a backup | None | No |
| Wait until every shard has elected a leader, and take the leaders' timestamps | Right | No | All, if one shard has lost two disks, has two full disks, or replays a long log | No |
| **Take timestamps, members and slots from the logs** | Right | No | None that were safe | Yes |

The lease from three servers is the cheapest way to C, and the one to build if A may be given up. From h servers it allows h - 2 missing machines, and stops every
group of fewer than h. A restart with a missing machine must also start 10 s above the saved times, or wait that long.

Causal order alone is not enough: two commits on different shards can be related only through a client, which passes no timestamp.

## A lease with suspensions was rejected too

Argued only: neither built nor modelled. A lease from three servers gives up A always. The idea of an [exclusion record](exclusion-records.md), a promise that is revoked at a witness
before it is broken, gives it up only when the others fail at once. That is still one failure that serves today: two voters that lose all other servers together would stop after 10 s.
The proof above shows that every automatic resumption has such a case. **So the two goals conflict, and the one that stops nothing new wins.** The remedy stays one `trust-disk`, which `status` names.

1. **Lease.** Every 2 s, each server asks two others to save its time. It issues and acknowledges no timestamp more than 10 s above a time that three servers, itself included, have saved. It prefers its witness candidates, and tries all others if those are silent.
2. **Suspension.** A server that reaches fewer than five servers, itself included, asks two others to sync a *suspension* for it. From then on it needs no lease. It ends the suspension by first obeying the lease again, and then telling them.
3. **Cold start.** If the logs do not cover all shards, exactly one server of the merged maps is missing, and no report has a suspension, the time starts 10 s above the highest saved time. Otherwise today's rule applies.

Each timestamp is within 10 s of a time on three disks, or follows a suspension on three disks. One of those is missing and one may be old, so the third reports it. No wall clock is involved.
The missing machine's own shards wait for it, or use their exclusion records, and their timestamps are below the new time too.

| Point | Detail |
|---|---|
| What stops that serves today | Two servers that lose all others within one renewal, after 10 s. A cluster of four that splits into halves is the likely case, so clusters of three or four should stay suspended, and keep today's rule. |
| More missing machines | A lease from h servers allows h - 2. At 400 servers a power loss may well leave several, so h should grow with the cluster, to about 6. |
| A server that is in no answering map | A join must be saved by three servers before the newcomer counts toward a lease. |
| Upgrade | The rule may be used only once the map records that every server obeys the lease. |
| The 10 s step | It shortens TTLs and record deadlines by up to 10 s, unless the start waits that long. Power losses usually last longer, and then there is no step. |
| Cost at 1,000 servers | Two requests and replies for each server every 2 s, and one save of the `clock` file |
| To check first | `bin/simulate restarts`, whose two surviving voters must then either hold a suspension or stop |

## The rule

A server without the time reports each of its shard logs: the last position, the newest and the committed membership, the slots after every logged split, and whether the replica is
recovering. It also reports a time above every timestamp in those logs. It reads the unapplied entries for that, because it cannot know which are committed.

A shard is *covered* if its members without a report, together with any one recovering member, contain no quorum of the best log's two memberships or their successors.
That is the test of [replica recovery](../bugs/successor-quorum.md), and uses its code. A server may set the time once every reported shard is covered and their slots leave no gap.

**Proof.** Assume that each group has at most one old or empty disk. Every timestamp that a client has seen is in a committed entry: a commit's is the largest vote, a snapshot's is below a ceiling,
and the feed's is a logged reading. A dependent adds 1, which a margin of 20 ms covers. Let L be the best reported log of a covered shard, and suppose that e is the first committed entry that L lacks.

1. The leader that committed e shared the committed prefix before e with L. A membership is appended only after its predecessor has committed. So that leader's membership was one of L's two, or a successor.
2. A quorum of it had e. A current disk keeps e, and every log at least as up to date as one with a committed entry has it too. So no member of that quorum has reported a current disk.
3. The old disk, if it has reported, is recovering. So the quorum consists of members without a report and at most one recovering member, and the shard is not covered.

So L has every committed entry, and every committed split. The slots of such a split are missing from L's, so the child must be covered too.

**Model.** `ShardCoverageTest` tries four membership histories on four servers: every prefix on each server, each server silent, proven or unproven, and one disk that has lost any suffix.
Whenever no reported log has the last commit, the rule waits. The model has one term, so step 2 is not checked; the simulation has elections.

It replaces `StartupReadings`, with its special cases for learners and zones, and `DiskProof`. The `clock` file remains as a lower bound, for `trust-disk`, for servers of 1.1.0, and so that an idle cluster's time does not fall.

### What waits less, and what waits more

| After a restart of all servers | Before | Now |
|---|---|---|
| A `clock` file is lost, or a replica was recovering at the start and has finished, and one server is missing | All wait | All resume |
| A learner and a voter of another zone are missing | All wait | All resume, unless the learner may have been promoted |
| A shard has four voters, and two that form a possible quorum are missing or unproven | The others resumed, possibly at an earlier time | All wait |
| A logged split has no child on any answering server, and the parent cannot elect a leader | The others resumed, possibly at an earlier time | All wait |

## Messages

Each server reports to the three lowest ids that answer, and to one peer and one lower id in rotation. Replies name the sender's collectors, so a missing zone of low ids costs a few rounds, and not one per id.
Any collector with enough reports decides, so a wrong choice of collectors costs only time. Clock readings in the simulator, with four shards per server and starts spread over 3 s:

| Servers | Case | Peak per server and second, before | Now | Pairs that exchange any, before | Now |
|---|---|---|---|---|---|
| 100 | Restart | 1,218 | 69 | 4,944 | 883 |
| 400 | Restart | 6,026 | 71 | 79,785 | 3,665 |
| 100 | Power loss, one missing | 1,450 | 82 | 4,950 | 1,233 |
| 400 | Power loss, one missing | 5,981 | 84 | 79,800 | 7,260 |

At 400 servers, the peak fell from 2.4 million to 29,000 a second, and all had the time 100 ms after the last start, as before. The busiest server sent 4,009 a second instead of 7,969.
The pairs of a lasting wait keep growing, because the rotation visits each peer.

A collector gets and answers ten reports a second from each server: 10,000 of about 400 bytes at 1,000 servers, while no shard serves. It has a connection to each, like the placement leader.
A cold start also reads the unapplied log twice, once for this and once to replay it. With three processes and logs of 48 to 80 MB on a shared machine, all shards served after 5.2, 4.7 and 5.5 s,
and with 1.1.0 after 5.9, 5.6 and 5.1 s. Larger logs are not measured. A server whose peers answer with the time within 50 ms reads nothing, and any other stops when it has the time.

## With servers of 1.1.0

They ignore the report. New servers always say that they are waiting, so an old server decides only if the old ones suffice by its own rule. A new collector counts an old server as before: by its saved time
and the map, and only if it is not waiting. So the five cases remain possible for commits that only old servers have. `checks/bugs/outcomes/mixed-cluster-keeps-feed-order.py` runs both releases.

## Limits

- A starting server trusts the time of a running one, unless that [has missed a cold start or may have been suspended](../bugs/stale-time-of-running-server.md). That entry also makes one server decide.
- A report counts for 1 s from its arrival. One that has waited in the socket of a paused server counts as fresh.

## Checks

`bin/simulate restarts` lets two voters outlive the other servers, damages one's disk, restarts random subsets with wrong clocks, and checks the feed's order. It also fails if servers wait although every shard has a leader.
The earlier fault simulation had no such checker, and its disk faults kept the `clock` file.

With the previous rule, 49 of 100 seeds have a wrong order and 23 a needless wait. With the new one, 1,100 seeds pass. Each test of `ColdStartTest` fails with the previous rule, and that of the split also fails if unapplied splits are ignored.

**Wrong guesses.** The first rule asked whether the best log could win an election among the reporting servers. That waits for the second of two voters, which the previous rule did not.
The first test of the split passed its wait by accident, because the recovering replica had already forked the child.
The first version also polled in a new cluster, where there is nothing to report. The additional messages gave every simulated test another run, and three unrelated ones then missed their limits:
`SheddingTest.saturatedStraggler...`, `SlowServerTest.threeSaturatedServers...`, and `OracleTest.hundredUpgraders...`, with a cycle of 2 s. Their causes were not examined.
