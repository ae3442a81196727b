# The main job and its target

## Problem

Lira Pay commits wallet payments: 150,000 a second at peak, each locking 2 to 8 keys on 2 to 5
servers, with merchants drawn from a Zipf distribution. The number to maximize is committed payments
a second within the SLO (p99 at most 50 ms, p99.9 at most 250 ms, at most 0.01% failed), with three
replicas and fsync, under open-loop arrivals.

## Peers (preliminary study, closed loop, three servers on 12 cores)

| Peer | `payments`/s, p99 at most 50 ms | `payments-locking` | `payments-uniform` | CPU per payment |
|---|---|---|---|---|
| PostgreSQL 18.6, two standbys, quorum commit | 7,504 | 5,918 | 18,208 | 830 µs |
| Ignite 2.18 | 1,787 | 1,172 | 1,469 | 4,454 µs |
| MongoDB 8.3 | 1,172 | 809 | 3,470 | 8,232 µs |

Identical settings varied by up to 1.8x in that study. PostgreSQL is the peer because it was the
fastest. The targets are 10x on `payments` at no more than 100 µs of CPU over all replicas, 5x on
`payments-uniform` and 2x on `payments-locking`.

## Roofline for one checkout, estimated before any code

A checkout writes 4 keys on 3 shards. Unit costs are from the preliminary studies.

| Resource | Count | Without batching | With full batches |
|---|---|---|---|
| Messages | 4 with the client, 6 to 9 with shards, 12 for replication | about 1,000 µs | about 10 µs |
| Log entries and fsyncs | 3 prepares and 3 outcomes, 3 replicas each | about 900 µs | about 7 µs |
| RocksDB puts at 7 µs | 4 keys x 3 replicas | 84 µs | 84 µs |
| The same for prepare and outcome records | 3 shards x 3 replicas x 4 puts and deletes | 250 µs | 250 µs |
| RocksDB gets at 5 µs | 2 reads, and 2 adds x 3 replicas | 40 µs | 40 µs |
| Exclusive lock on the top merchant | 1 replication round | 170 to 1,000 a second | the same |

Batching alone leaves about 390 µs, nearly all in RocksDB. So three decisions came first:

1. Prepares and outcomes never become RocksDB keys ([commit protocol](commit-protocol.md)).
2. A write-back cache absorbs repeated writes and reads ([version cache](version-cache.md)). What
   remains is 2 puts x 3 replicas and one filtered miss: about 25 to 45 µs.
3. Credits commute, so the top merchant is never locked exclusively by a checkout.

That puts the floor near 45 to 60 µs a payment, or 200,000 to 270,000 a second on 12 cores.
