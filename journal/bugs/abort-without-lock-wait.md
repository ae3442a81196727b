# ABORTED for a lock wait that never happened

**Found by** a model tester. With 50 ms links, one client and no common key, pipelined writes, holders and forwarded commits
got `ABORTED`.

**Cause.** Any plain write or forwarded step that ran for 200 ms counted as a lock waiter.

**Fix.** Both now need evidence of a lock queue. A token's owner reports it within 50 ms, in the ignorable component
`isOutsideLockQueue`. An owner of 1.0.0 does not, so its steps count as waiting after their first resend.

The rule that ends a wait for a recently locked key after 50 ms had the same mistake. On slow links it aborted every retry,
and each abort renewed the suspicion. A threshold of six times the fastest recent commit still aborted commands that were slow for another
reason. That rule now needs the evidence too. Owner checks bring it only after 100 to 350 ms, which failed seven cases of `SharedConnectionTest`. So
a shard reports a call that queues behind a holder of 200 ms within 5 ms, in at most 160 messages a second.

**Commands that are only ordered after a waiter.** A model tester's refund on free keys waited 9.7 s behind a payment with one common key, because
such a delay never counted. It now does, unless the command has all keys that the waiters share. Shards do not say which key is locked, so
a second transfer from a locked account to another payee ends the wait too.

**Cost.** A real wait of a plain write or forwarded step is ended up to 200 ms later. On 50 ms links a forwarded commit delays its connection for 830 ms,
including its five messages outside the queue.

**Tests.** `AbortReasonTest`; checks/bugs/resp/abort-without-lock-wait.py and ordered-command-waits-unbounded.py.

## A forwarded wait lasted 830 ms

**Found by** a model, in the simulator with 50 ms links.

**Cause.** The abort needs the shard's report. Behind a holder that was under 200 ms old, that came only with the next owner check, after up to 350 ms.
The token's owner added up to 50 ms. A forwarded commit also needs six messages and a log entry, which take 400 ms.

**Fix.** A shard reports every call that is still queued after 100 ms, within the existing limit of 160 messages a second. The owner checks every 25 ms.
An earlier report was rejected on paper: it would be evidence against commands that waited briefly, and are slow only because of the links.

**Test.** `AbortReasonTest.forwardedWaitForANewHolderOnSlowLinksEndsWithin600MsOfItsStart`. The 600 ms count from the start of the wait in the queue.

**`TXN.EXEC` cannot reply with a plain `ABORTED`.** That code means that the request has not committed and will not. A server cannot tell a first copy from a resend
whose original is still in the network, and it may store no refusal, because the client must be able to retry under the same key. So its wait ends at the same time, with
`OUTCOME_UNKNOWN ... this one failed with ABORTED`.
