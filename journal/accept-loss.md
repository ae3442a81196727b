# What an accepted loss may lose

## Problem

`accept-loss` was simulated only for bare Raft. `AcceptLossScenario` now runs it under transfers. One voter lags for up to 35 s while
up to two of split, join, drain, remove and transfer run; the other two disks are destroyed, and the loss is accepted. The usual fault
schedule and history check follow. Earlier transfers may be half applied, so they change only a counter's low 32 bits, and later ones the high bits.

| Operation while the survivor lags | Failing seeds before the fixes | Result |
|---|---|---|
| None | 9 of 160 | A snapshot's sum is wrong. The two that I traced had lost a restripe; with stripes off, none fails this way. |
| Split | 25 of 64 | The map names a child that exists nowhere, so its keys stay unavailable. |
| Join | 29 of 64 | The placement group forgets the server, and gives out its id again. |
| Drain | 23 of 64 | Also: the group resumes on its old members, although a newer member has the whole log. |

Some failures of the last two rows came from the harness, which used one address for two joins.

The missing rule: **the loss may take data, but not what the map has published.**

| Option | Verdict |
|---|---|
| Refuse `accept-loss` if the log is behind the map | Safe, but one missed split would leave only a restore. |
| Reset the map to the surviving logs | Maps merge by maximum, so every server would have to forget. It orphans joined servers and live children. |
| **Roll the resumed groups forward to the map** | Chosen. |

- Recovery asks the map's members too before it reports a lost quorum.
- The million skipped terms become an epoch, which leads the map's version and each shard's configuration version. They were plain
  counters, so after a loss the old ones won every merge.
- The placement leader adopts the newest map before it does anything else, and skips 1,000 shard ids.
- A parent repeats a lost split with the same child id. The child starts in the parent's epoch, so what remains of the first child loses every comparison.
- A learner's `MembershipCheck` recreates missing replicas. A child that survived only on a learner was never reported as stopped.
- Until its lost split is repeated, a parent does not move, and refuses calls for the child's slots. In 1 of 1,000 seeds a transaction
  locked such a key by an old map, and prepared by a new one. It waited for the child's vote, and the split waited for it. My first guess, the
  move, was only a consequence. A leader whose own map lacks the child can still prepare such a transaction; no seed has done so.

## A healthy shard's deposed leader

One seed in 1,000 stopped a server with "has outcomes X and -1". A leader applied a commit ahead of its log and was deposed. The other
participant's prepare was lost, so the successor logged an abort. With the commit in a checkpoint, every restart would stop again.
Logging outcomes before applying them would add a replication round to every lock. Instead that replica discards its state and takes
a snapshot. Seeds without an accepted loss still fail if a replica does so.

## Limits

With stripes off until the loss is accepted, 1,495 of 1,500 seeds pass every check. The other 5 end early, in
`AcceptLossScenario.hasLostLastCopy`, without the transfer check, the later faults or the history check.

- In those 5 a child has no copy left: the survivor got the parent by snapshot, which deleted the child's keys. It stays down.
  No server creates a replica of it, so none reports a possible loss, and `accept-loss` cannot list it. A fix is not built. It would
  create missing replicas from the map, and report a total loss only if no member has state and no local parent claims the range.
  After an explicit acceptance, one voter would install an empty state in the new epoch.
- A child that has a voter outside its parent's is not forked again, because it may be alive. Parent and child then claim one range on the
  servers that they share, and one of them stays down. No seed has reached this; it is from reading the code.
- A server that joined just before the loss, is in no other server's map, and is down for the 10 s, is forgotten.
