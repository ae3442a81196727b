# Refusals of deep RESP pipelines sustain themselves

**Found by** model testers, in four runs on shared CPUs. Twelve connections sent batches of 2,000 `TXN.EXEC`, and committed about 36,000 a second.
After a spike, 95% got `OVERLOADED` and about 8,000 committed, still 20 s later. These clients did not limit their rate after refusals, as the manual asks.

**Cause.** A refusal frees the connection's slot at once, so its whole pipeline is refused at full speed. One loop refused 300,000 commands a second in turns of 4.9 ms.
The start rate is 128 a millisecond divided by the square of that delay, which is the 5,000 a second that it committed. Any stall starts this, even without a spike.

**Fix.** For 20 ms after a start refusal, `ExecutePacer` lets a turn begin only as many `TXN.EXEC` as it can admit, and two more for each connection. The rest wait for 1 ms.
It adds no message, and its state is a few fields for each loop and connection.

[deep-pipelines.py](../experiments/deep-pipelines.py) runs one server with one loop, and its clients, on three shared CPUs. These are the 5 s that begin 5 s after the spike. Before it,
every run committed 69,000 to 118,000 a second.

| Commands in a turn | Commits/s | Refusals/s |
|---|---|---|
| Unlimited, as before | 9,100, 10,300 | 321,000, 331,000 |
| 192, alternating with those | 71,300, 66,600 | 110,000, 104,000 |
| 96 (kept) | 88,600, 91,200 | 24,000, 24,600 |
| 48 | 50,200, 56,300 | 70,800, 72,300 |

Three servers on the same CPUs recovered in both runs without the fix, so the script uses one.

| Not built | Reason |
|---|---|
| Delay the refusal's reply | It would delay the replies of lock holders on the same connection. |
| Halve the connection's active commands after a refusal | Admitted commands would fill that window, so an open-loop client would never be refused. |

**Cost.** In overload, the excess of a deep pipeline waits in its connection instead of being refused. Clients that never slow down still get a fifth of their commands refused.

**Test.** `StartRefusalTest.refusedPipelinesArePacedAndAllAdvance`.
