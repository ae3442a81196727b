# A starting server took a stale time from a running one

**Problem.** A starting server trusted any running one. That one's time is behind if it was cut off while the others restarted with later wall clocks, or if its monotonic clock stood still.
Both were known from the code. In `StaleTimeTest`, shard 1 commits and stops, and such a survivor then commits on shard 2 with a restarted voter, at an earlier timestamp.

## The rule

**A server whose time may be behind has no time.** It holds back its shards' requests and reports its logs, like a starting server. So the [cold start](../decisions/cold-start-time.md), its status line and `trust-disk` serve both cases.

**Generations.** Each cold start has a ballot. A collector with enough reports proposes one. Waiting servers adopt the highest that they see, and report their logs again only once they have saved it.
The proposer sets the time when those reports cover every shard. A waiting server refuses the time of an earlier generation, and a running one loses its time when a waiting one shows it a later generation.
The saved reports meet every quorum, so no quorum commits on an earlier time. A voter sends its reading to each candidate, so the stale server learns that before it can lead.

**Suspension.** A wall clock that gains over 1 s on the monotonic clock within one tick makes the time unconfirmed. The answer of any server that has a time of that generation ends that.
The answer must repeat a counter of the request, because the socket can hold readings from before the suspension. Two unconfirmed servers confirm each other, or a step of all wall clocks would be a cold start.

| Rejected | Why |
|---|---|
| A server that is alone for some seconds loses its time | Stops a survivor and a restarted voter, which serve today, as with an exclusion record on three servers |
| Advance the time by the wall clock's jump | A wrong wall clock would then reorder the commits of two sides of a partition, which have one rate today |
| Save the generation only with the new time | Misses a server that reports, and stops before it learns the time |
| Raise the generation at every start that finds no time within 50 ms | A slow connection would unset a running cluster's time |
| `CLOCK_BOOTTIME` | Counts a suspension to RAM, but not a virtual machine's pause |
| A plain counter as the generation | Two deciders would give different times one number |

With one decider, its own slow wall clock would set the time. So it takes the lower median of the reporting servers' wall clocks, instead of the lower of two.

**Found later.** `bin/simulate restarts` got a round with a suspended or cut-off server, and 2 of 200 seeds failed. A resumed server answered a queued vote request with its time
before it had checked its wall clock. Every reading now follows that check. The same question showed that a starting server which is paused could take an old reading from its socket.
After a gap of 2 s between its polls, it too needs a reply that repeats its counter.

**Found by the independent check.** The saved generation is a promise, but a missing or damaged `clock` file read as generation 0, beside a log that the sync counter still proved current.
A voter with such a file took a cut-off server's time, and about 1,000 commits were ordered too early. The proof now needs an intact `clock` file, so the case is that of an old disk, which the coverage rule already allows for.
The check then found a file that was cut to the 16 bytes of release 1.1.0, which now counts as damaged from cluster version 3 on.
A failed write of a generation deletes the file for the same reason. A second copy in the membership files would only have moved the problem to their loss.

## What cannot be had

Let R and d be two voters of a shard. In run 1, all servers but R stop, d starts a second later, and both must serve, as they do today.
In run 2, R is suspended, and two others commit for an hour before they stop. R resumes, and d starts.

- If R's wall clock stood still too, R sees the same in both runs, and d differs only in its wall clock, which may be wrong in either. So nothing detects run 2. The same holds without any restart, if both are suspended together.
  Only a lease would prevent it, and that stops any two voters that are alone. The guarantees therefore assume that monotonic clocks run.
- If R's wall clock jumps, it cannot tell run 2 from a step of that clock in run 1. One of the two must be handled badly, and a wait is better than a wrong order.

So two things wait that did not. A server's wall clock steps ahead while it reaches no running server, or a server has missed a cold start; and in addition the missing servers hide a quorum of some shard.
In both, no server can know that the time is right.

## Cost

A cold start takes about three more rounds of 100 ms, for the proposal and its save. A reading has about 15 more bytes. After the first cold start, each vote request causes one reading.
A step of the wall clock delays that server's shards by one round trip, and costs about 15 messages, at any cluster size; the placement leader asks every server once.

Servers of 1.1.0 have no generation, and their time is trusted as before.
