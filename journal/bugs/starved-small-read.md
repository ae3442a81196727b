# A small read starved behind larger ones

**Found by** a model tester. A new connection's `MGET` of five keys got no reply for 26 s, until other clients stopped
reading.

**Cause.** A first read is estimated at the whole capacity of `ReplyBudget`, and smaller estimates always went first.

**Fix.** Once the oldest request has waited 100 ms it goes first, with up to half of the rate. Plain ageing was rejected on
paper: behind 300 readers of 1 MiB it is a queue of 3 s for every small read. A worst-case estimate also ranks as one value,
ahead of reads that are known to be large.

**Cost.** Under saturation, small pipelined reads can lose half of the 100 MB/s.

**Tests.** `LargeReadTest.firstReadOfAConnectionIsNotStarvedBySmallerEstimates`; checks/bugs/resp/small-mget-starves.py.
