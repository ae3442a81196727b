# A stream of the feed is a one-second request with a credit in bytes

Each consumer polled each shard ten times a second, and each poll logged an entry. At 1,600 shards that was 16,000 entries a second for
each partition. The leader also decoded and encoded every commit that it sent.

## The stream

| Option | Assessment |
|---|---|
| A long poll for each shard | No new protocol, but still one request for each shard and period. |
| A subscription that the server keeps | Fewest requests. It needs its own registration, expiry, hand-over and flow control, and a second code path for each failover, split and move. |
| One request for each server and period | No partial replies, but the period includes a round trip, which is 50 ms for a standby. |
| **One request for each server, with partial replies for up to 1 s** (chosen) | The request has each shard's position and credit. The server forgets it at its end, so a failure is an ordinary failed request. |

A shard that redirects, splits or has a backlog leaves the stream, and the client reads it alone as before. So the code that orders and
completes the feed is unchanged, and also serves clusters of 1.1.0. Shards are read independently, so one that is slow stops the merge, and the
others run out of credit instead of filling memory.

## Progress

The leader logs its clock once a period while it has any reader. The periods are aligned to the cluster's time. Otherwise the lowest resolved
timestamp of many shards would always be a whole period old, and a server could not send its shards' pages in one message.

A resolved timestamp without any log entry would need the leader's lease, which is the first option that change-feed.md rejects. An idle
shard with one consumer now logs 20 entries a second instead of 10, for half the delay. From 50 servers on the period is 100 ms.

## FEED.READ

The RESP server runs the Java client's subscription, connected to its own cluster, and keeps it for 10 s after a reply. A second merge in `resp` would have
kept the server free of the client's jar, and duplicated the hardest code of the feed.

## At 1,000 servers and 4,000 shards

Calculated, for 16 partitions, per second:

| | Polled | Pushed |
|---|---|---|
| Requests of one consumer | 40,000 | 1,000 |
| Replies to one consumer | 40,000 | 10,000 |
| Requests in all | 640,000 | 16,000 |
| Log entries | up to 640,000 | 40,000 |

A consumer's credits are at least 32 KiB a shard, or 125 MiB, which only a backlog fills. Each leader still walks the headers of its new
entries once for each consumer, so hundreds of partitions would need an index by partition.

## Failures

A page has at least one commit, so it can exceed its credit by 9 MiB, and JSON escapes multiplied that by six. Six `FEED.READ` clients of one such
commit exhausted a heap of 768 MiB. Such pages are now charged to a budget of all readers, and heavily escaped commits use base64.

The generator's new consumer threads locked the monitor of the test's feed, which made `AuditTest` hang. I had run only the feed's tests before the merge.

The merge needs a page of every shard, so a backlog of large commits on 32 shards never fitted that budget, and `FEED.READ` kept failing. Dropping a page
that does not fit would send each one many times. Instead, a shard now ends the page before a large commit until the reader's cursor is directly before it.
That costs two round trips for each such commit, so the Java client and the standby, which may be far away, do not ask for it.
