# Messages and records that tolerate additions

## Problem

`Codec` is positional, so each added component changed the peer protocol, and each of the last releases needed all servers to
stop. The same codec writes log entries, checkpoints and backups, and many encoded values travel as opaque bytes inside others:
log entries, snapshots, relayed messages, and the feed's writes, which reach clients.

## Options

Only the last was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| A tag or length for every field or record, as in Protocol Buffers | Changes every stored byte and idempotency digest, and costs bytes on each message. |
| As in Kafka: write at the active cluster version, and name it in each frame and record | The first plan. About 35 codecs need the version passed in. Servers learn of a finalization at different times, so a follower that applies a new entry and checkpoints at its old version silently loses the field. A leader applies its own proposal without decoding it, so a dropped field makes it differ from its followers. |
| Write at the lowest version that holds the value, inline | Loses nothing, but an old reader can skip nothing. Replies need each client's version, and the feed's opaque writes would have to be re-encoded for it. |
| Added components in a trailer of per-version sections, present only if one is not at its default | Kept. The bytes depend only on the value, no writer needs a version, and no connection negotiates. |

The kept option's cost: the codec cannot stop new server code from using a required addition before finalization. Each feature must check
the cluster version. Only client requests have a central check.

## Details

- Every default already encodes as zero bytes. A section of zeros is therefore omitted, and an absent one reads as zeros, with no table of defaults.
- The marker was to be `80 00`, a varint that is never written, but a detector message has tag 128. It is `FF 00`, and tag 255 is reserved.
- A refused request closes its connection. Failing only that request looked better and is wrong: a pipelined commit behind a refused write
  would commit the rest. Likewise, turning an unreadable reply into `ERR` could report a committed transaction as failed.
- An unreadable peer message first stopped the server, since it implies a finalization. One faulty new server could then stop every old
  one, so it now closes the connection. An unreadable log entry still stops the server.
- The code that reports a peer of another protocol version stays. It implements no old protocol, and without it a server would decode
  the refusal that a server of an earlier release sends as peer messages.

## Measurements

Encoding and decoding a read request, its reply and an `Ok` takes 84 bytes before and after. Nanoseconds per message, best of 400 batches in
each of six alternating JVM runs, on 4 CPUs of a VM with a load average of 20:

| Build | Runs |
|---|---|
| Before | 75, 65, 63, 102, 97, 98 |
| After | 68, 103, 65, 98, 100, 108 |

An earlier series with longer batches gave 117, 72, 92, 80, 117 before and 100, 132, 130, 73, 140 after. The noise exceeds any difference
that these runs could show. The added work is a null check and a comparison of one byte for each top-level value.
The cost of a value that uses additions was not measured.

`RollingUpgradeTest` took 36 s on 4 of those CPUs, and 70 and 73 s on 2.

| Planted fault | Result |
|---|---|
| Servers read requests at their binary's version | Fails: a newer client's required component is accepted before finalization. |
| The next release sets required components before finalization | Fails: the old server never becomes ready. |

The test's first version read no checkpoint of the next release, because RocksDB flushes about once a minute, and a receipt that it waited for
never came. It now forces a flush with a split.
