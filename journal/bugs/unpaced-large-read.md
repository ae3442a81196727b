# A small read exempted the next large one from pacing

**Found by** a model that read journal/decisions/resp-large-reads.md, and reproduced in the simulator with connections that alternate
small and large `GET` commands.

**Cause.** A read was admitted by the size of the previous reply, and one that was admitted as small never paid.

**Fix.** The connection's next read pays for it. Charging the shared bucket at once was rejected on paper, because many first
reads would stall every bulk reader for seconds. A connection's first large read is still not delayed, since nothing predicts
its size.

**Cost.** Such clients are now held to 100 MB/s too.

**Test.** `LargeReadTest.largeReadsBetweenSmallOnesArePaced`.
