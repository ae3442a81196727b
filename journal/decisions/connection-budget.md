# Client connections get only the descriptors that files and peers do not need

## Problem

With `RLIMIT_NOFILE` 4,096 and 4,200 leaked RESP connections, every server exited at its next flush, because RocksDB could not open a file.
The only limit was 20,000 connections a port, which also counted peers.

## Options

| Option | Assessment |
|---|---|
| A fixed reserve | A large store, or 1,000 servers of 16 loops, needs thousands of descriptors, and a small server 150. |
| Close the longest idle connection | It needs a timestamp on every read. A leaked Java client is never idle, since it refreshes its map, and an idle RESP connection may hold locks. |
| Count the other descriptors, and leave room for them to double (chosen) | They always get a quarter of the limit too. The count reads `/proc/self/fd` at most once a second, on the acceptor's thread, and only while connections arrive and clients hold a sixteenth of the limit. |

The main port cannot tell an operator or a peer from an application before it accepts. So an excess connection gets one of a few reserved
slots, where transactions are refused with `UNAVAILABLE`, and the oldest is closed for a new one. A peer leaves the count at its handshake. HTTP has
slots of the same kind.

Limit: files and peers that more than double while the clients are at their limit can still exhaust the descriptors. No client is closed for them.
