# A transaction's timeout ended 3 ms early

**Open.** In one of three complete CI runs of the release's product code, the replay check reported one violation of `TXN_TIMEOUT_TRUE`, in 720 timeouts and 49,365 operations.
An idempotent RESP transaction with a timeout of 71 ms got `TXN_TIMEOUT the remaining timeout of 71 ms has passed` after 68 ms by its client's clock. A wiped server was being rebuilt. Every other rule held.

The cause was not found. One guess: the deadline starts from the loop's time, which is cached for a turn, so a request that arrives during a long turn is dated too early.
The check was not changed.
