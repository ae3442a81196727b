# `promote` reported no loss from a check of any age

**Found by** a model tester (standby/late-check-misses-unfence). The standby was paused while its last check of the fence was in flight. The operator unfenced the primary, and 100 payments
committed. The standby resumed, handled the old reply, and reported "no commit was lost" with none of them.

**Cause.** A check was valid for 1 s from the handling of its reply. Nothing bounded the time from the decision to its commit either.

**Fix.** The promoted control is committed in the state `CHECKING`, which a repeated command already used. So the command succeeds only after a check that started after the commit.
An owner cannot fence again after an unfence, so the fence has then held throughout. That needs no timing assumption.

The check before the commit now only decides whether an unfence cancels the promotion or follows it. It is valid for 1 s from its start, plus the duration of the previous call.

| Option | Assessment |
|---|---|
| Only count the age from the start | A round trip over 1 s would never finish, and a stall before the commit would still give a wrong report. |
| The last check marks the fence as used, and `unfence` then refuses | The only way to exclude two writable clusters. But `unfence` after a promotion is documented, and would need a new option. |
| The command checks once more | An interrupted command would leave `lossless` true. |
| The servers check once more (chosen) | It reuses an existing state. |

**Cost.** One more round trip to the primary before the command returns. The cluster accepts writes as early as before.

**What remains.** An unfence between the last check and the commit leaves two writable clusters, like one just after the promotion, but it is reported.
If the second check cannot reach the primary, a plain `promote` exits with 1, while `status` and `--allow-loss` report the first check. Before cluster version 4 there is no second check.

**Tests.** In `StandbyPromotionTest`, `unfenceDuringADelayedCheckCancelsThePromotion` failed with two of its three delays, and `promotionIsLosslessOnlyIfTheFenceHoldsAfterItsCommit` failed.
A first version stalled the link at three shorter delays instead of pausing the servers, and passed with the bug. The original script holds.
