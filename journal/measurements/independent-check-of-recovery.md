# An independent check found that `accept-loss` could delete an intact copy during a slow flush

A model that did not write the code wrote and ran this check, on real processes with 4 shared CPUs of a saturated machine.
Late replies therefore did not count as failures.

## Promises

| Promise | Source | Check |
|---|---|---|
| One empty, old or rebooted disk loses nothing | guarantees.md, replication.md | Every acknowledged write is in a later scan |
| An accepted loss affects only its listed slots, and only writes that the survivor can have missed | replication.md | The same, except for transactions on those slots from 2 s before the faults until the disks' loss. A round that loses three disks, or lists an outdated copy, may lose all of those slots. |
| Later transactions have the usual guarantees | replication.md | Each count equals its markers; reads lie between the acknowledged and the started writes; a failed write is absent |
| No message passes between a lost log and an accepted one | replication.md | No lost write returns, and no later one disappears, when lost disks and stopped servers return |
| No credit after a loss is lost or doubled | striped-counters.md | The hot counter's difference from plain counts changes only at a loss |
| The manual's steps resume every shard | replication.md, operations.md | `status --check` passes within 150 s, no server exits, and every earlier client commits again |
| A listing or a refused command changes nothing; old servers and commands are refused | replication.md | Directed scripts |

## Method

`checks/bugs/recovery/loss-history.py` runs six servers with four shards, six RESP clients, and Java clients of this release and of 1.1.0.
They also offer 1,300 credits a second to one counter, which gets stripes. A scripted operator accepts whatever is listed.
With the listed losses withheld from it, the checker reported 86 missing writes.

## Runs

| Commit | Seed | Faults | Calls | Losses of two or three disks | Result |
|---|---|---|---|---|---|
| `c69a7023` | 1 | Stale survivor, unrelated servers down | 7,355 | 1 | Held |
| `c69a7023` | 2 | Random, with balancing | 20,190 | 5 | Finding 2 in the next round |
| `c69a7023` | 5 | Random; one to three loops | 50,912 | 7 | Held |
| `c69a7023` | 8 | Random; created by 1.1.0 and not finalized | 48,977 | 4 | Held |
| `c69a7023` | 11 | Slow flush, stale survivor, split, a server killed | 26,960 | 5 | Held |
| `c69a7023` | 14 | Move, split, stale survivor, unrelated servers down and then partitioned, a lost disk returns | 55,115 | 5 | Held |
| `a8b91ecd` | 20 | Random | 26,740 | 4 | Held; stopped after five of seven rounds, to free the CPUs |
| `12031af5` | 26 | Random | 30,518 | 5 | Held |
| `12031af5` | 1 | A variant in which two halves accept losses apart, and start a common epoch with one server down | 13,036 | 6 | Held |

That is 279,803 recorded calls, 2.1 million credits, 42 losses, 12 returns of a lost disk, and 4 rounds with one old or empty disk.

Directed scripts, which are not kept, ran on `c69a7023`:

- About 20 invalid, incomplete or repeated sets of options, the command of 1.1.0, and a feed consumer across three epochs. All held.
- A rollback with lost disks, the `accept-loss` of 1.1.0, an upgrade, two further losses, and an image from before the epoch under both releases. All held.
- Three runs in which a group moved to two servers that the survivor did not know, and those returned partitioned. No later write was lost. One run showed finding 4.

## Findings

| | Finding | State |
|---|---|---|
| 1 | While the survivor flushed its quarantined copy, its inventory omitted that copy. The manual's "list again" then printed "no server has a copy", and accepting that **deleted every key**. Found by reading `finishQuarantine`. | Fixed in `73e82dd4`; `listing-omits-flushing-copy.py` showed it before, and holds after. |
| 2 | If all seeds lose their disks, the empty servers wait for `init`, so the manual's step 2 never ends. | The manual now asks for a surviving seed. |
| 3 | Two halves that accepted losses of different shards, each as the manual says, refused each other for good. The remedy erased one half. | Fixed in `e639b048`; the last run above checks it. |
| 4 | A server whose join was lost is told that it was removed, if it was down during two losses of the placement group. By reading, the second loss raises `survivingMapVersion` above the server's. One run with a further join did add it, which is unexplained. | Open and in the known issues, without loss of data: `lost-join-taken-for-removal.py`. |
| 5 | When two operators accept at once, a server that refuses the second plan logs the error that other servers have "accepted a loss independently". None has. | Open; only the log line is wrong. |

The first script for finding 1 limited the disk's bandwidth, and held: the keys are flushed before the window, and only a small record inside it. A slow sync showed it.

## Not tested

- The interleaving of [the lost acknowledgement](../../checks/bugs/recovery/commit-by-lost-acknowledgement.py) has only its author's script. Four random rounds are unlikely to reach it.
- A reboot here deletes the sync counter, but drops no unsynced write.
- A striped counter's value across a loss: the checker adopts the new difference, so it would miss earlier credits that count twice. Debits and merges were not driven.
- More than six servers, large shards, TLS, `withMinClusterEpoch`, `remove`, the rebuild after 60 s, and the exit of a returning 1.1.0 server, which was added later.
