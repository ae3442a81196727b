# A steady reader was disconnected

**Found by** a model tester. A client that read a reply of 15 MiB at 500 KB/s was closed after 10 s for reading nothing.

**Cause.** Progress counted whole writes, and the reply was one write.

**Fix.** It is written in slices of 32 KiB. The main port already used 128 KiB. There is no cost.

**Tests.** `ReplyWriterTest.partOfALargeReplyCountsAsProgress`; checks/bugs/resp/slow-reader-closed.py.
