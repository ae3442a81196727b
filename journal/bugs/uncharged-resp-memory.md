# RESP state outside the memory budget

**Found by** a model tester. Open read-only tokens, pipelined `SCAN` commands and small unread replies each stopped a server
with `OutOfMemoryError`, while its budget had room.

**Cause.** A token retained its first read's keys. A queued `SCAN` held a table of 4 KiB and was charged 290 bytes. Each
turn's replies took 1 KiB and were charged their length.

**Fix.** The keys are dropped, and the table is built for each page. `ReplyWriter` charges a buffer's capacity, and keeps
filling one while earlier ones are unsent. The same mistake was in three more places: steps queued behind a token's running
one, the objects of array replies, and up to 4 MiB of unsent replies on each connection of the main port.

**Cost.** When memory is short, a step that would queue gets `OVERLOADED` and ends its transaction, or `OUTCOME_UNKNOWN`
behind a commit.

**Tests.** `CommandMemoryTest`, `ReplyWriterTest`, `ClientConnectionTest`; checks/bugs/resp/open-token-keys-heap.py,
pipelined-scan-heap.py and unread-small-replies-memory.py.

| Structure | Bound |
|---|---|
| Unparsed input, the incomplete command and its line, a `MULTI` block | Charged; 9 MiB a command, 32 MiB a block |
| Queued commands, held replies, unsent replies | Charged; 8 MiB each, plus the running reads |
| The values that a block has read, while its commit waits | Charged |
| A token's queued steps | Charged and refusable |
| Open tokens | The coordinator's limit of open transactions |
| Token outcomes | 8 MiB a loop |
| Unconfirmed rollbacks | 4,096 a loop, for one minute |
| `SCAN` positions | 24 MiB a server |
| Suspect keys | Three sets of 1,024 hashes a connection |
