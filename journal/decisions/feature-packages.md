# Stripes, expiry and the feed get one package in each layer, not one in all

## Problem

At `d019e2ef`, 64 source files of `protocol` and `core` outside `core.stripe` named stripes. `shard.leader` mixed expiry, the feed and
stripes. `ShardLeader` had 25 `instanceof` tests and 15 tick calls, so every feature edited it. RESP was 42% of the server module,
although few of its files use a socket.

## Packages

| Option | Result |
|---|---|
| `stripe.{value,planner,shard,coordinator}` in one tree | Not built. `stripe.shard` needs the shard's log and data, and the shard's locking calls it. So `shard` and `stripe` would form a cycle, unless `LayeringTest` were weakened or about ten calls on the commit path went through interfaces. |
| One package in each layer: `protocol.stripe`, `core.stripe`, `shard.stripe`, `txn.stripe`, and likewise for `expiry` and `feed` | Chosen. It needed two interfaces, `StripeWriter` and `ExpirySweeper.Deleter`, and the new package `shard.environment` below `LeaderContext`. |

`ValueCodecs` and `Write` read constants of `StripedCounter`, which closed a cycle of nine classes. The constants now belong to `Key` and
`Write.AddStripes`, and `LayeringTest` also checks `protocol` and `resp` for package cycles.

**The number of files that name stripes fell only from 64 to 53,** four of them because a session's flag is now called `isInternal`. The guess that most of them were wiring was wrong. A locking read,
a snapshot read and a scan each have a round for stripes, and the stored formats list them. Those cannot move without a redesign of the reads.

## Dispatch

| Option | Result |
|---|---|
| `LeaderComponent<M>` with a typed `handleMessage` | Not built. Expiry has no messages, only a log command, and the list would need unchecked casts. |
| Test each component's family in turn | Not built. It costs up to 14 interface checks a message. |
| Each component names its family, and the leader remembers the receiver of each record class | Chosen: one lookup in an `IdentityHashMap`. Its cost was not measured. |

The families stay in `protocol.peer`, because on the class path a sealed type and its subtypes must share a package. A record can now
belong to two sealed interfaces, such as `Call` and `ReadMessage`, which the codec used to report as a reused tag.

## RESP

`probekv-resp` still parses from and writes to Netty's `ByteBuf`, which is only memory; an interface of its own would add a call for each
byte. `LayeringTest` allows that one Netty type. `Role` and `Grant` moved to `core.auth`, because both protocols check them.

## Check

Twelve seeds of `bin/simulate --trace` (917,000 lines in the second comparison) gave the same trace before and after the package moves, the components, and the
split of `Node` with the later renames (apart from the new names). Two things first hid that. Traces print the identity hashes of arrays, which must be removed. And the fault injector drew
message types from a list sorted by class name, so moving a record changed runs. It now sorts by tag, which changed the seeds' runs once.
The fault simulation has no RESP clients, so only the RESP tests check that move.
