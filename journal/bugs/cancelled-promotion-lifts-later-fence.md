# A cancelled promotion lifted the fence of a later one

**Found by** a model tester (standby/isolated-server-lifts-fence). The primary crashed with the fence of a plain `promote`, which was then cancelled. `promote --allow-loss` followed,
and reported a fence when the primary returned. A follower of the standby, cut off since the cancellation, then lifted it. One idempotent payment committed on both clusters.

**Cause.** A promoted standby accepted a fence of any owner, and an owner can lift its fence at any later time.

**Fix.** A fence counts only if this promotion owns it. A promoted standby replaces every other one. A driver also lifts a fence only with a current control, as it sets one.

| Option | Assessment |
|---|---|
| Only require a current control for the lifting | A delayed request has the same effect. |
| Replace only this standby's earlier fences, and wait while another standby has one | The primary accepts writes from that standby's cancellation until the next attempt. |
| Replace every fence (chosen) | The other standby's promotion is cancelled, or its next check fails with "another standby has fenced the primary". |

**Cost.** One more round trip and 0.5 s until `source_fenced`, during which the primary is fenced. A cancelled promotion keeps its fence while the standby's first shard has no quorum.

**Test.** `StandbyPromotionTest.fenceOfAPromotionWithALossOutlastsTheLiftingOfAnEarlierFence` failed for both kinds of owner. No test covers the condition on the lifting.
The original script holds.
