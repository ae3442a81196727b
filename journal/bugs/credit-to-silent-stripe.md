# Credits went to a stripe whose shard was down

**Found by** a model tester. Eight seconds into a shard's outage, the first credits through an idle server got
`OUTCOME_UNKNOWN`, although the counter's home shard was healthy.

**Cause.** A loop suspected a shard only 300 ms after its own first unanswered call, so the credits were the probe.

**Fix.** A random stripe is chosen only if its shard has answered this loop in the last 300 ms. Otherwise the credit uses
another part or the home key, and the loop sends the shard's leader a liveness check.

**Cost.** Up to 40 small requests a second per loop. A loop with little traffic sends more of its credits to the home key.

**Test.** `SilentStripeTest`.
