# One connection's share of a server's limits

32,768 abandoned `TXN.BEGIN` of one connection made its event loop refuse every other client for 30 s. The memory budget and the
4,096 pinned snapshots had the same fault: first come, first served.

| Option, on paper | Assessment |
|---|---|
| A fixed limit for each connection | A Java client has one connection to a loop, and may need most of it after a failover. |
| Hold no more than is still free | A lone connection gets only half. |
| Abort the largest holder's oldest transaction | Fair, but it ends work that may be valid, and needs an order over connections. |
| **Three quarters for anyone, then a sixteenth of what is free** | Chosen. It needs two counters for each connection. By calculation, 512 transactions are still free after 44 leaking connections. |

On a running server, a connection's 24,577th transaction was refused, and three other clients committed in 14 to 28 ms. A shard does
not know a scan's connection, so open scans have a fixed limit at the coordinator instead. Several connections together can still use all pins.
