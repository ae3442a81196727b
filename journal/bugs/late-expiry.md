# Keys expired seconds late, or not at all

A model tester found three cases on server processes.

| Trigger | Cause |
|---|---|
| Both followers pause, and one becomes leader | It set its shard time back to a reading that had waited in its socket. |
| Over 64 due keys are locked, and the leader changes | Followers took the held-back cutoff for a reading of the leader's clock. |
| A new leader restores a prepare with over 16 MiB of uncached values | The load stopped at its limit and was never continued, so no cutoff was logged. |

## Fix

Only a write with a TTL requires a follower's clock to be no later than the leader's. A cutoff is therefore just a lower bound. A write
sets the clock back to the best lower bound on its leader's clock, from all readings of that term, less 0.1% for drift. Keeping the
maximum across terms would expire keys early, as [shard-time.md](../decisions/shard-time.md) explains.

A new leader loads and locks the restored keys in steps.

## Tests

Four cases of `ExpiryTest` fail without the fixes. `checks/bugs/core/expiry-late-after-follower-pause.py`,
`expiry-late-after-locked-keys.py` and `expiry-stops-for-restored-prepare.py` show them on processes.
