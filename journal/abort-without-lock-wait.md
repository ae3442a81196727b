# ABORTED for a lock wait that never happened

**Found by** a model tester. With 50 ms links, one client and no common key, pipelined writes, holders and forwarded commits
got `ABORTED`.

**Cause.** Any plain write or forwarded step that ran for 200 ms counted as a lock waiter.

**Fix.** Both now need evidence of a lock queue. A token's owner reports it within 50 ms, in the ignorable component
`isOutsideLockQueue`. An owner of 1.0.0 does not, so its steps count as waiting after their first resend.

The rule that ends a wait for a recently locked key after 50 ms had the same mistake. On slow links it aborted every retry,
and each abort renewed the suspicion. Its threshold is now at least six times the loop's fastest recent commit. It remains a
guess: within a second of an abort, a command on those keys that is slow for another reason is aborted too.

**Cost.** A real wait of a plain write or forwarded step is ended up to 200 ms later.

**Tests.** `AbortReasonTest`; checks/bugs/resp/abort-without-lock-wait.py.
