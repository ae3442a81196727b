# A backlog of settlements outlasted its spike

**Found by** model-run measurements; see [settlements.md](../decisions/settlements.md). A hot merchant's settlements waited over 10 s, and
got `LOCK_TIMEOUT` long after a spike.

**Cause.** A counter served one reader per window, and then its adds for three times as long. That is about the normal
arrival rate, so a queue never shrank.

**Fix.** Readers that have waited 2 s share a window of up to 1 s, and the adds then pass for at most 1 s.

The table is from the six-server command of settlements.md, with a further step `2500:15`. Cells are seeds 1 and 2, simulated.

| Window and open time in a backlog | `LOCK_TIMEOUT` | Settlements' p99 in the last step, s | Payments' p99 in the 5 s after the spike, s |
|---|---|---|---|
| Before | 164, 95 | 23.7, 21.6 | 1.1, 1.0 |
| 1 s and 3 s | 15, 42 | 14.5, 15.4 | 1.7, 1.7 |
| 1.5 s and 3 s | 8, 0 | 14.5, 3.3 | 2.2, 2.1 |
| 1 s and 2 s | 9, 12 | 9.6, 13.6 | 1.9, 1.9 |
| **1 s and 1 s** | 2, 0 | 5.1, 2.8 | 1.8, 2.4 |

A window of 1.5 s would also exceed the lock timeout of a plain `ADD`.

**Cost.** Payments are slower until the backlog has ended. In the 5 s after the spike, 16 and 486 of them were refused,
instead of 11 and 0. From 13 s on, their p99 is as before.

**Regression.** The first version admitted readers until 1 s had elapsed, so a window lasted 1 s plus one hold. A model
tester found that 39 of 61 plain `ADD`s timed out behind holds of 450 ms. A window now admits a reader only if its mean hold
still fits in the 1 s. A backlog of slow readers drains more slowly for it, and one unusually long hold can still overrun
the window. The table predates this change.

**Two more paths.** A model tester made a third of plain `ADD`s time out in two ways. A queued debit let a reader start a window
during the open time, so its start lay in the future. And a reader that held any other lock passed the adds eight times as a blocker,
outside the window. Now a window starts no later than its first grant, whichever rule makes that, and blockers need room in it too.
A blocker can therefore wait for one more group of adds.

**Replaced attempt.** This rule was wrongly blamed for a failure of `RecoveryTest`, which a change to striping had caused. A narrower rule let only adds
with a short lock timeout go next, and the test was given such a timeout. A model reviewer rejected that, and both were undone.

**Tests.** `ReaderBacklogTest`; checks/bugs/resp/readers-overrun-window.py.
