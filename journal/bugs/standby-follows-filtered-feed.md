# A standby applied a feed that key patterns had filtered

**Found by** a model tester (KB189; leads/standby-follows-filtered-feed). The standby's user had patterns for a few seconds. The standby got half of a payment, and its promotion reported no loss.

**Cause.** A filtered page looked like any other.

**Fix.** Pages carry a `ReadScope`. The standby takes only those with its plan's epoch and no key filter, from the feed and from the first copy. That replaces its own comparison of epochs.
A filter is not fatal, because no filtered page was taken: the standby names it in `problems`, and continues once it is removed. A primary of 1.2.0 reports no filter, so the fix needs an upgraded primary.

**Tests.** `StandbyTest.standbyWaitsWhileItsUserHasKeyPatterns`, with the production filter, fails without the fix. The script shows the bug on 1.2.0, and holds now.
One run on the unreleased code before the fix held too, but only because the primary refused the changed user's connection. That refusal was not explained.
