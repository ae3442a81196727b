# Credits used unconfirmed stripes until an upgrade was finalized

- **Found by** a model tester, who repeated the [loss of stripe credits](confirmed-stripes.md) on upgraded servers before `upgrade finalize`.
- **Cause.** Release 1.0.0 cannot read `ConfirmStripes`, so every listed stripe was leased.
- **Fix.** Until finalization, the leader confirms new stripes by the same rule, but only in its memory.
- **Remaining.** A new leader uses all stripes that exist at its election. Confirming those again would send every credit to its home key
  during each restart of the rolling upgrade.
- **Tests.** `UnfinalizedStripeTest`, `checks/bugs/recovery/unfinalized-stripe-credits-lost.py`.
