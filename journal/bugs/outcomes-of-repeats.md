# "Not committed" for a payment that committed

Simulation seed 620563 first showed a commit after every call had ended, and only the documents changed. Model testers then got
`TXN_TIMEOUT` and `LOCK_TIMEOUT` for the repeat of a committed payment, and `TXN_TIMEOUT` for a repeat whose first copy committed later.

**Cause.** A call knew only its own attempts. `TXN.EXEC` also took an absent record, read without a lock, as final.

**Fix.** `RetryPolicy.getFinalFailure` reports every failure of an idempotent call as `OUTCOME_UNKNOWN`, except the `ERR` of an invalid request.
So do the refusals before a call starts, an interrupt, a refused connection and a closed client. The message keeps the copy's own error, and
`getOwnCode()` returns its code. The benchmarks and history checks record that code, so they are as strict as before.

Storing a "timed out" record was rejected. It needs the shard or lock that has just been unavailable, and would make an outage decline payments for good.

The feed audit still accepts a commit after the final read, but only of a request whose outcome was reported as unknown. No protocol without
a clock can exclude that: the call ends at its deadline, while its last prepare is in the network and nobody can reach the shard to fence it.
`RepeatLoad` instead checks each copy's result against the state long after the last call, and the independent check no longer
exempts the errors of `TXN.EXEC`.

Two related mistakes were found by reading, and neither was reproduced. `restore` wrote its marker without a lock, so an abandoned attempt could
have recreated it. A keep-alive on a closed connection overwrote the request ids of the scan's next transaction.

**Cost.** A caller that treated `OVERLOADED` or `TXN_TIMEOUT` as final must repeat the request, or read the own code if it knows that there is no other copy.

**Tests.** `ClientOutcomeTest.blockedRepeatOfACommittedPaymentIsNotReportedAsNotCommitted` and
`ExecOutcomeTest.copyThatTimesOutBeforeAnotherCommitsGetsOutcomeUnknown`.
