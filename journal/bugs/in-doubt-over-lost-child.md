# Transactions that were in doubt over a lost child kept their locks for good

A model tester found it in 1.2.0 (`replication/in-doubt-over-lost-child`). Two disks were lost right after a split, before a surviving map had the child. Another shard had prepares
that named the child. After `accept-loss`, their 16 keys stayed locked, and backups failed.

**Cause.** A transaction in doubt needs every participant's vote, and no server has the child.

| Option | Verdict |
|---|---|
| Take an id that the map lacks for a refusal | It may be a live child on servers that are down, which may have committed. |
| The plan of `accept-loss` names the lost ids | It has the same doubt while any shard's servers are down, and no later command would resolve it. It must also open every copy's prepares. |
| **Ask the map's shards for their slots** | Chosen. If their leaders confirm all slots, no other shard exists. The lost vote then counts as a refusal, like that of a shard that resumed without the prepare. |

**Cost.** After a loss, each leader looks through its transactions once a second. One that has such a transaction sends one query at a time, so 12,000 shards take about a minute.
The keys stay locked while any shard is unavailable, and until cluster version 4.

**Test.** `LostParticipantTest`. The original script holds.
