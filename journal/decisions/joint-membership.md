# Replacing a voter without depending on its zone

## Problem

On 1,000 simulated servers, a zone was cut off while the balancer was moving replicas. Throughput stayed at 145,000 of
150,000 payments a second for the rest of the cut, with 7,000 to 10,000 `UNAVAILABLE` a second.

A move promotes the new replica and then removes the old one. In between, for some hundred milliseconds, two of four
voters are in one zone, and a majority is three. `ZoneLossDuringMoveTest` cuts the zone at that moment; without the
fix its shard commits nothing until the zone returns.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Remove first, then promote | Two voters survive the loss of neither remaining zone. |
| Remove as soon as the promotion commits | The window shrinks to one round trip, but stays. |
| Derive the quorum from the voters' zones, or from their order | It would reinterpret four-voter entries that earlier builds have logged, whose next step may have removed any voter. |
| The entry names the outgoing voter, and the two that stay are a quorum too | Kept. |

With it, the same run was back at the offered rate after one second.

## Why it is safe

With staying voters s and t, the outgoing o and the new n, the quorums are {s, t} and any three. These are exactly the
sets with a majority of both {s, t, o} and {s, t, n}, as in Raft's joint consensus. Every one intersects the quorums of
the memberships that may precede or follow it: {s, t, o}, {s, t, n}, and the plain four.

Removing s, or promoting a fifth voter, would allow a majority with neither s nor t. The leader therefore first
commits the plain four. Without either guard, a case of `JointMembershipTest` loses a committed entry. 2,400 seeds of
the replication simulation did **not** find those two planted bugs, so its 7,200 passing seeds say little about them.

## Format

The outgoing voter is listed among the learners too, which no earlier build wrote. Stored data therefore keeps its
meaning and its format version. An earlier build would misread such an entry, so the peer protocol became 3, and an
upgrade needs a stop of all servers. Nothing prevents an earlier build from opening a data directory that has one.

That was `eea03ff`. Since `c272b4d`, `Membership.stayingVoters` is a field in memory, on the wire and on disk, with a new entry type
and record version. Only `Format1` still reads the list position. `ReleasedFormatsTest` decodes a joint entry, tombstone and
checkpoint record as each released commit encoded them. The quorum rule is in `Membership.getQuorumValue` alone.
