# A paused feed consumer made a server refuse large writes

A model tester found it on server processes. A consumer was paused after it had requested pages of 8 MiB from 14 shards. They filled
most of the memory budget, and other clients' writes of 1 MiB got `OVERLOADED`.

## Cause

A connection stops reading requests at 4 MiB of unsent replies, but a consumer has already sent one to every shard. Each page has at least
one whole transaction, and was buffered whatever the connection held.

## Fix

A page of over 16 KiB is replaced by `OVERLOADED` if its connection is not writable, or if it has unsent bytes and the loop's connections buffer a quarter of
the budget. Clients of release 1.0.0 retry that too.

## Cost

A refused page is read again after 50 ms. Each paused consumer can still hold one page until its connection times out.

The first version also refused pages on an empty connection. A model tester stopped every feed with four slow readers of large replies.

## Tests

`BinaryPortTest.consumerThatDoesNotReadHasFewPagesBuffered` fails without the fix. `checks/bugs/client/paused-consumer-refuses-writes.py`
shows it with a real consumer.
