# A `promote` that exited with 1 took effect later

**Found by** a model tester (standby/failed-promote-completes-later). The standby crashed after the request and before the fence. The command printed only "Connection refused", and `unfence` found nothing to lift.
After its restart the standby fenced the working primary and took over. No commit was lost.

**Cause.** A requested promotion has no deadline, and the servers run it without the command.

**Not fixed.** The original script still shows it. The command now says that the promotion may still complete
(`StandbyPromotionTest.commandThatLosesTheStandbySaysThatThePromotionMayComplete`), and the manual says what `unfence` cancels.

| Option | Assessment |
|---|---|
| Cancel after 30 s without a fence | It gives a slow link a timeout. |
| Use the last round's timestamp as the request's time | It would cancel a promotion that is requested just after a long outage. |
| Log the request's time, and let a driver that starts over 30 s later cancel a promotion without a fence | The likely fix. It needs a new field in `Promotion`, and was not tried. |
