# RESP adapter

## Problem

Redis clients expect replies in order and cheap pipelining, but every commit here takes a replication round.
Input is untrusted, and a small request can ask for a large reply.

## One form for data commands

A command is its read keys and a function from their values to writes and a reply. Plain commands, `MULTI`,
batches and `TXN.` commands all run that form, on the Java client's `WriteBuffer`.

The parser is our own, so that it can skip an oversized argument without buffering it and keep the
connection usable.

## Pipelining

| Option | Result |
|---|---|
| One transaction per command, in sequence | One command per replication round and connection |
| Concurrent transactions | Rejected: `SET data` then `SET ready` could become visible in the other order |
| Consecutive commands of one kind share a transaction | Chosen |

A shared transaction has a 100 ms lock timeout, and on any definite abort its commands run separately.
Pipelined `TXN.GETFORUPDATE` commands are not merged: parallel locking would create deadlocks in an
application that locks in order. `TXN.MGETFORUPDATE` was added instead.

`redis-benchmark -c 16 -r 1000000` against one of three servers, one run each, on a shared machine at load
average 80, with the unpipelined run first and on a cold JVM:

| Commands/s | `-P 1` | `-P 64` |
|---|---|---|
| `SET` | 1,100 | 49,000 |
| `GET` | 4,000 | 101,000 |
| `INCR` | 1,600 | 45,000 |

## Checks

- `RespFuzzTest` and `CodecFuzzTest` run seeded inputs in the build and are Jazzer targets
  (`--target_class`). Jazzer 0.30.0 ran each for 300 s: 756,600 and 7,363,157 inputs, no finding.
- 300 connections that each sent 8 MiB of an incomplete command, then 300 that each requested 500 MiB and
  read nothing: the server closed the largest, and another connection's slowest `SET` took 0.19 s.
- `probekv bench --target resp --rate 1500`: no failed payment, audit passed. Peak throughput was not
  compared with the Java client's, because the machine was saturated.

[RESP throughput](resp-throughput.md) has the later comparison and optimizations.
