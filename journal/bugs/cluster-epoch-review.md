# A review and an independent test found six gaps in the first cluster epochs

A second model read every path between a lost log and an accepted one ([cluster-epoch.md](../decisions/cluster-epoch.md)), and a third followed the manual on real processes.
Each gap was reproduced before its fix.

| Gap | Effect | Rule | Test |
|---|---|---|---|
| The inventory omitted a replica while it was replaced by its retained copy, and a child while it was forked. Both last one flush of the store. | The next listing offered to resume the shard empty. Accepting that deleted an intact copy. | An inventory accounts for every claimed key range. No loss is listed for keys that belong to no described replica. | `noLossIsListedWhileTheSourceWritesItsCopies`, `listing-omits-flushing-copy.py` |
| A child without a copy resumed with every ancestor that had missed its split. | One plan gave it two sources at one log position, so its voters returned different values. With the grandparent alone, it lost the parent's later commits. | Only the nearest ancestor with a copy resumes a child. | `TwoAncestorsTest`, 5 of 7 cases |
| A client learned the epoch only from a ping or a map. | For up to 30 s after a reply from the accepted log, it still used a lost server. | A server announces a new epoch on each open connection, before the next reply. | `ClusterEpochProcessTest` |
| A server of release 1.1.0 could not decode the epoch's marker, and only reconnected. | Two such voters would serve the lost log even after the first contact. | The marker follows the cluster version, which that release decodes and exits on. | `accept-loss-during-upgrade.py` |
| A failed write of the map was only logged, and `membership.copy` kept the epoch of the start. | A restart could take the new terms into the previous epoch. | Both files have the epoch before the server enters it, or the server exits. | `BootstrapperTest` |
| Two halves of a cluster each accepted a loss while the other was stopped, as the manual allowed. | They refused each other for good, although their shards were disjoint. The only remedy erased one half. | `accept-loss` starts an epoch that follows both histories, unless both have resumed the same keys. | `commonEpochJoinsServersThatHaveResumedDifferentShards`, `independent-epochs-refuse-each-other.py` |

## Options for independent epochs

| Option | Result |
|---|---|
| Require a majority of all servers for `accept-loss` | Erased servers count too, so two majorities need not share an epoch. It also blocks the recovery of a minority's shards. |
| Let servers join their histories at the first contact | Three sides can form different pairs at once, and each join adds an epoch that needs another. |
| Let the command join them | Chosen. It is an ordinary plan without resumptions, so servers and clients need no change. An epoch's number is compared only among the logs of the slots that it resumed. |

## Options for the inventory

| Option | Result |
|---|---|
| Also list the groups that are being opened or deleted | It misses a fork, whose child has no group yet, and a child that starts on a loop that was already visited. |
| Reply only once nothing changes | After 3 s the command counts the server as down, and offers the empty shard again. |
| Compare the claimed ranges with the described ones | An interrupted snapshot keeps its old claim, which would block the listing for good. |
| Report each claim whose owner was not described | Chosen. `RangeClaims` already protects all keys in transit, on all loops. |

## Why the tests missed them

`LossPlannerTest` asserts that each group resumes once, but none of its 3,000 random clusters had two listed ancestors of a child without a copy.
With equally fast disks the two sources also agreed by chance, because all voters chose the same one; a slow disk on the parent's server separates them.

## Costs

Without a loss, one comparison per reply. After one, one small message per open connection. A server with a full disk exits at its first contact with a new epoch, until it has space.

## Not fixed

By reading: if the best copy has applied a split that no answering server's map has, and the child has no copy, no shard resumes the child's slots. That needs a snapshot of the parent and no map update on any surviving server.
