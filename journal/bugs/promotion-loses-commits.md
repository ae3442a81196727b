# `standby promote` lost commits of a healthy primary

**Found by** model testers (KB185, KB186). Each case exited with 0.

| Script | On the code before | Cause | Now |
|---|---|---|---|
| standby/promotion-over-slow-link-loses-commits | 20,700 of 60,000 keys | The fence's replies queued behind feed pages, and 5 s without them meant "unreachable". | Holds, 60,000 keys |
| leads/one-cut-standby-server-loses-commits | 0 of 100 payments | Workers moved only with leaderships, and the driver took its own silence for the primary's. | Holds |
| user/standby-forgets-replaced-source | 100 of 200 | The primary's members were only in a client's memory. | Holds |
| leads/unfenced-primary-promotion-reports-no-loss | "No commit was lost", with a writable primary | A stored fence timestamp counted as the primary's present state. | See below |
| leads/interrupted-source-change-loses-commits | Set-up fails | Fixed earlier, in [standby-commands](standby-commands.md). | See below |

The common cause: silence was a reason to accept a loss.

**Fix.** [Lossless promotion](../decisions/lossless-promotion.md) has the design. The standby also records up to six addresses of the primary's members with each round.

**Two scripts needed another set-up.** The first made the promotion wait by cutting one standby server, which no longer delays it. Its copy limits the link to 200 KB/s instead, and requires
exit code 0, all payments and a fenced primary. The second waited for the wrong address to become the source. Its copy waits for that address in `problems`. Both copies held, once each.

**From the same reading.** These were fixed without a reproduction on processes:

- A second standby accepted the first one's fence as its own. Both then accepted writes.
- A fence that waited for a lock counted as an unreachable primary.
- A repeated `promote` reported the old fence after `unfence`. It now checks again.
- After a promotion with a loss, the released lease let the lost commits expire before anyone could list them.
- A start whose source changed during `CONNECTING` could publish the first source's plan. This has no test.
- A standby that broke during its first copy renewed its lease for ever, and reported no lag. This has no test.

**Tests.** `StandbyPromotionTest`, and `StandbyTest.restartedStandbyFindsThePrimaryWithoutTheServerInItsSource`. Without spare workers five cases fail, and without the recorded addresses that one.
