# The manual's switchover made feed consumers skip commits

**Found by** a model tester (KB197; user/switchover-steps-skip-feed-commits). A mirror had 428 of 600 payments after a promotion without a loss.

**Cause.** The manual moved the clients first, and then started the consumers without a cursor.

**Fix.** The manual sets the standby's retention first, and continues from the promoted cluster's oldest cursor. The move from a standalone server starts the consumers before the clients.
The product is unchanged, so the script, which follows the old steps, cannot hold. Its control follows the new steps, and held with 600 of 600.
