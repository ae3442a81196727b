# Deadlines that did not cover a queue

Model testers found two.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A Java call with a timeout of 100 ms failed after 8 s, behind a batch of 40,000 calls. | Its timer started when it left the call queue. | The timer starts at the submission. | `CallQueueTest.deadlineEndsACallThatIsStillQueued` |
| Three pipelined `TXN.EXEC` commands on one account took 30 s without a quorum, and 60 with `TIMEOUT 500` took 5 s. | The default timeout began at the end of the key queue. Each expired command then read its record for 250 ms more. | Both limits count from the command's arrival. A command that is 250 ms past its deadline reads nothing. | `ExecOutcomeTest.deadlinesOfPipelinedCommandsWithACommonKeyDoNotAddUp` |

**Cost.** An asynchronous call with a timeout submits one more task to its event loop. In a pipeline that needs over 10 s for one
account, the last commands now time out.
