# `bench --target resp` lost a transaction after a restart

**Found by** a model tester. A stall filled the pool of 1,024 connections, and a restart of all servers closed them. One transaction then never ended,
and `bench` exited with 1 after 180 s, without its audit.

**Cause.** Netty's pool discards closed channels recursively. The stack overflowed, also in the handler that would have failed the acquisition.

**Fix.** `RespPool` skips closed channels in a loop.

**Test.** `RespPoolTest`.
