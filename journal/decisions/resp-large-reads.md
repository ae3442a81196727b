# RESP reads of large values

## Problem

300 connections each pipeline 200 `GET`s of 1 MiB values and read no reply. Each connection's commands became one
batch, which read up to 16 MiB per shard, failed, and then ran singly until 8 MiB were unsent. The size of a reply is
not known before the read, so it has to be estimated.

The set-up is three servers with one loop and a 1 GiB heap, and 500 payments a second on ten RESP connections. The
machine had 32 cores and a load average of 35 to 75, so single figures are noisy. Payment p99 alone was 8 to 60 ms.
"Warm" connections first read five small values.

| Option | Payment p99 in the 8 s after the pipelines were sent |
|---|---|
| No limit | 6,170 ms, and 2 failed payments |
| At most 2 MiB of expected replies in flight per loop | 2,369 ms: turns were short, but the loop was always busy. With warm connections the estimate was wrong 300 times at once, and the server ran out of heap. |
| A token bucket of 100 MB/s; a least cost per pipelined key; one wrong estimate voids all | 42 to 2,253 ms over 6 runs, some with a failed payment; no crash |
| The same, with a 256 KiB socket buffer (chosen) | 104 to 1,400 ms over 4 runs, no failed payment |
| The same, with `-XX:+AlwaysPreTouch` | 197, 214, 337 ms |

Under the token bucket, most half-second intervals have a maximum of 10 to 70 ms, and p99 comes from one or two stalls of
about 1 s. A wall-clock profile put these in `humongous_obj_allocate_initialize_regions` and in `send`: the first touch of
fresh memory, which is slow on this virtual machine. So the target of 50 ms is not shown.

A size limit in the shard's read was rejected on paper: a shard copies a value before it knows its size, so 300
connections on six shards would still copy gigabytes before being refused.

## Cost

Pipelined reads of one loop are limited to 100 MB/s. A new connection's read batches grow as 1, 21 and 256 keys.
Reads of up to four keys without a pipeline, and locking reads, use only the connection's last value size, so the first
large one of each connection is not paced.
