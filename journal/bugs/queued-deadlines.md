# Deadlines that did not cover a queue

Model testers found two.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A Java call with a timeout of 100 ms failed after 8 s, behind a batch of 40,000 calls. | Its timer started when it left the call queue. | The timer starts at the submission. | `CallQueueTest.deadlineEndsACallThatIsStillQueued` |
| Three pipelined `TXN.EXEC` commands on one account took 30 s without a quorum, and 60 with `TIMEOUT 500` took 5 s. | The default timeout began at the end of the key queue. Each expired command then read its record for 250 ms more. | Both limits count from the command's arrival. A command that is 250 ms past its deadline reads nothing. | `ExecOutcomeTest.deadlinesOfPipelinedCommandsWithACommonKeyDoNotAddUp` |

**Cost.** An asynchronous call with a timeout submits one more task to its event loop. In a pipeline that needs over 10 s for one
account, the last commands now time out.

## Input that is read ahead

A model tester pipelined 8,000 payments with `TIMEOUT 1500` to a cut-off server, and 4,000 committed up to 6 s later. The timeout counted from a command's parsing,
and the server parses 1 MiB at a time. It now counts from the read. The time in the socket is only a bound, and would refuse steady pipelines.
`ExecOutcomeTest.timeoutIncludesTheTimeInTheReadAheadBuffer` fails without the fix.
