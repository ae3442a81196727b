# Direct lock steps

## Problem

A later lock went from the client to its coordinator, to the shard's leader, and back the same way: four hops, all while
the earlier locks were held. Group transfers take 2 to 5 such steps, and their hold time sets the wallets' capacity.

## Design

The client sends a later lock request to the shard's leader, which grants it only if no lock exists on the keys. The client
lists the grant, with its lock token, in its next request to the coordinator. A refusal is repeated through the coordinator,
so every unbounded wait starts there and the detector is unchanged.

| Question | Choice | Alternative |
|---|---|---|
| A refusal costs two hops | The client avoids a refused key for 1 s | Always trying would add two hops to every hot lock of `payments-locking`. |
| A commit without writes needs the shards' clocks | It reuses the round that already follows an undecided read | A timestamp from the client could move a server's clock. |
| Another client names the attempt | Not prevented. It needs the role that may lock any key anyway, and the attempt does not use a lock that it did not report. | A signature would need a cluster-wide key. |
| The coordinator's idle timeout | Direct requests stop 250 ms after the last request to the coordinator | An activity message would cost the packet that was saved. |
| A grant names a shard that does not exist | The coordinator refuses it | Its prepare would have left the other shards in doubt for ever. |

The fault simulation sends 70% of later locks directly, also to deposed leaders, and loses 2% of the grants.

## Their gain, and later writes

[Measured](../measurements/wait-depth.md#each-change), direct steps cut a group transfer's p50 by 30% and raise the wallets' capacity by a third. While they were
[refused on values later than the attempt](read-order.md), they lowered the capacity: after a wait for a permit most wallets are that
recent, and each refusal cost two hops and kept the client from the key for 1 s.

Such a value now counts as an undecided read, which already had the rules that it needs: a commit without writes takes one more round, and a decline
is retried with committed reads. Attempts without uncommitted reads are still refused. The two flags are the signs of the age and the lock token, which
clients pass on unread, so earlier clients get the same gain.

## Waiting at the shard

Under a backlog, a request for a held, congested key now waits in its queue for 50 to 75 ms, and is then refused. That adds 11% of capacity. A bound of
100 ms gained nothing.

| Option | Assessment |
|---|---|
| The detector follows direct waits | Not built. The victim's coordinator has no request to answer with `DEADLOCK`, and does not know its latest grants. |
| A bounded wait, always | Every cycle would be broken 50 ms later, for about 5% of p99 below capacity. |
| A bounded wait under a backlog | Kept. The shard reports it to the coordinator, so that the depth limit neither misses it nor mistakes it for progress. |
