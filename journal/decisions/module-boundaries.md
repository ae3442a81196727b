# Module boundaries

## Problem

The server depended on `probekv-client` for frames, for `ServerConnection`, and for a whole `ProbeKvClient` that it
created only to learn the seeds' map. The client's signatures had `TxnReply.Page`, `Reply.Failure`, `FeedEntry`, `FeedFilter`
and Netty's `SslContext`. Servers ran with `lib/*`, which includes the benchmarks, Jedis and the PostgreSQL driver.

## Transport

| Option | Result |
|---|---|
| Move only frames and addresses | Not built. The server would need a second handshake, TLS setup, ping timeout and seed vote. |
| Move `Connection`, `ServerConnection` and `ClusterDiscovery` too | Chosen. Routing, transactions and retries stay in the client. |

Discovery now has a temporary event loop of its own. `ClusterInitializer` had only commands as callers, and moved to them.

## The client's API

| Was | Is | Reason |
|---|---|---|
| `TxnReply.Page` | `ScanPage`, with the same accessors | The Kafka example of `f4813b2` names the old type, so this needs an upgrade step. A reply can now gain a field without changing the API. |
| Netty's `SslContext` | The JDK's `SSLContext` | No document showed it. The cost: a client can no longer use Netty's OpenSSL provider. |
| Feed classes with public constructors | Interfaces, implemented in `client.internal` | Callers compile unchanged, but must be recompiled. |
| `ClusterMap` | Kept | It is an immutable description without a codec in its signatures, and an example reads its cluster id. |

`ClientApiTest` follows public signatures transitively. A check of the client's own signatures would miss a value type that returns a message.

## The server's class path

| Option | Result |
|---|---|
| `lib/` for servers and `lib/bench/` for the rest | Not built. The command jar has the `bench` and `check` commands, and programs that take the client from `lib/*` would depend on the split. |
| An entry point in the server's jar, with `Class-Path` in its manifest | Chosen. Maven derives the list, and `lib/` stays flat. |

`.ci/check-archive` reads the open jars of each command's server in `/proc`. It fails when the launcher does not pass
`probekv.server.class.path`. Its first pattern missed the command jar, which has another name in a checkout than in the archive.

## Smaller changes

- `ScanRecovery` now has the keep-alives and every decision about resuming. `Attempt` only restarts its transaction. Its
  connection state could be a third class, but that would add an object to every payment.
- A tagged union for `FeedEntry` would change stored chunks and backups. The entry keeps its form and decodes to `Writes` or `IdlePeriod`.
- `backup -` already released its lease after a broken pipe. On a signal, a shutdown hook now does. Asking the copying thread to stop would
  not work, because it may be blocked in a write. After SIGKILL the lease still lasts up to an hour.

## Checks

The first two smaller changes left the coverage counts of 200 simulator seeds identical: 40 each from 1000, 300000, 600000, 800000 and 10^12.

`examples/java` of `eea03ff`, `c272b4d` and `f4813b2` compile and run against the archive. The exception is `eea03ff`'s Jedis example,
whose transactions are refused because they have no tokens, which is an upgrade step of `c272b4d`.

The commit that added the module broke the examples' `checkout` profile, which lists the client's modules by itself.
Reading the server class path once, into a constant, broke `RollingUpgradeTest` and `OldReleaseJoinTest`, which change it between starts.
