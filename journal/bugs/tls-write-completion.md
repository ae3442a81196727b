# Under TLS, large replies hung or closed their connection

A model tester pipelined two `GET`s of 1 MiB and read slowly. The second reply never came. A client that read a reply of 10 MiB at 500 KB/s
was disconnected after 10 s "without progress". Both worked without TLS.

**Cause.** Netty offers the engine 16,384 bytes at a time, and the JDK's TLS 1.3 takes a few less. Netty requeues the remainder with its promise,
so all writes of a flush formed one chain, which completed with the last record and out of order. `ReplyWriter` counted no progress until then,
and reported a chunk as sent while it still counted earlier slices as unsent. Nothing resumed the next read.

**Fix.** `TlsHandler` offers only what fits one record of the session. `ReplyWriter` also reports when its last unsent byte is sent, in whatever order.
That second change alone would not help the slow reader. The Java port measures progress by the channel's unsent bytes, and was not affected.

**Cost.** A full record holds 16,320 bytes.

**Test.** `TlsChannelTest.partOfALargeReplyCountsAsProgressAndItsEndIsReported`. The tester's scripts take over 20 s, so they are not in `checks/bugs`. They pass.
