# Direct lock steps

## Problem

A later lock went from the client to its coordinator, to the shard's leader, and back the same way: four hops, all while
the earlier locks were held. Group transfers take 2 to 5 such steps, and their hold time sets the wallets' capacity.

## Design

The client sends a later lock request to the shard's leader, which grants it only if no lock exists on the keys. The client
lists the grant, with its lock token, in its next request to the coordinator. A refusal is repeated through the coordinator,
so every wait starts there and the detector is unchanged.

| Question | Choice | Alternative |
|---|---|---|
| A refusal costs two hops | The client avoids a refused key for 1 s | Always trying would add two hops to every hot lock of `payments-locking`. |
| A commit without writes needs the shards' clocks | It reuses the round that already follows an undecided read | A timestamp from the client could move a server's clock. |
| Another client names the attempt | Not prevented. It needs the role that may lock any key anyway, and the attempt does not use a lock that it did not report. | A signature would need a cluster-wide key. |
| The coordinator's idle timeout | Direct requests stop 250 ms after the last request to the coordinator | An activity message would cost the packet that was saved. |
| A grant names a shard that does not exist | The coordinator refuses it | Its prepare would have left the other shards in doubt for ever. |

The fault simulation sends 70% of later locks directly, also to deposed leaders, and loses 2% of the grants.
