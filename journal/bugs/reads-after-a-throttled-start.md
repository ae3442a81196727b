# A false `TXN_TIMEOUT` for parallel reads

In a load spike, a model tester saw 8 to 13% of the calls with two pending reads fail with `TXN_TIMEOUT the transaction is no longer open`.

**Cause.** The client's start throttle refused the first read, but reported that only in a later task. The second read was sent without `begin`,
and the server's answer to its unknown handle came first.

**Fix.** `Attempt` records why a request was not sent, and sends no later one.

**Cost.** None.

**Test.** `ScriptedConnectionTest.noReadFollowsAThrottledFirstRead`.
