# One old disk lost a commit, because recovery combined replies from different times

**Found by** a model checker of the recovery rules, and then shown on three server processes.

**Cause.** Leader A has not synced entry x, and B acknowledges it. B restarts on an old disk and asks C, which lacks x. C then acknowledges x, so A commits it with
B's forgotten acknowledgement and C's. A is killed, restarts without x, and answers B. B finishes, and A and B elect a leader without x.
Michael et al. (DISC 2017) call this an unstable quorum.

**Rule.** A recovery takes its target only from a round of requests that it sent after every member of that round had recorded its claim. No leader can count the
forgotten acknowledgement by then, so each commit that did is in a reply. If a round reveals a further member, another round follows.

| Path that sets a target | Second round | Reason |
|---|---|---|
| All members have answered | Yes | The bug. |
| All but dispensable learners have answered | Yes | The same commit, and the learners' conditions are checked on the new replies. |
| `trust-disk` | No | The operator states that no acknowledgement is forgotten. |
| A leader confirms a learner | No | The leader commits the claim before it replies, and a learner is in no quorum. |
| The first replica after a missed split | No | It has never acknowledged anything. |

Only the recovering server changes, so the rule holds with members of 1.1.0. A recovering server of 1.1.0 still has the bug.

**Cost.** One more round trip to two members per recovering replica, at any cluster size. A member that stops between the two rounds is awaited.

## Two faults of the first patch

It cleared all replies and drew a new nonce.

- With `trust-disk`, the next tick found no replies, and took the replica's own log as its target. By reading; the earlier replies now stay.
- A new nonce made the leader discard the new incarnation's progress too, and restart its snapshot. `DuplicateIdentityTest.childOfASplitInheritsTheReplacement` failed,
  because the leader was still probing when the replica had finished. The rounds of one claim now differ only in the nonce's low 16 bits, which the leader ignores.

## Why the simulator missed it

Its faults were independent, and lasted up to 4 s. This loss needs five events in order, within about one sync of one leader: an entry behind a slow sync, a follower that lacks it,
the other's old disk, three changes of connectivity, and the leader's kill after the commit. Any repeated poll of C, once a second, also hid it.

`LostAcknowledgementFault` (`simulate raft`, seeds from 10^6) correlates them. It slows a leader's disk, replaces a follower's, connects one random pair of voters at a time, and kills the leader at the commit.

| Build | Failed seeds of 200 from 1000000 |
|---|---|
| Without the second round | 32, with stale reads or contradicting values |
| With it | 0 |

**Tests.** Those seeds, `UnsyncedLeaderTest` and `checks/bugs/recovery/commit-by-lost-acknowledgement.py`.
