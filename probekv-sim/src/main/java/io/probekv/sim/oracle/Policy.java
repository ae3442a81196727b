package io.probekv.sim.oracle;

/** A way to handle deadlocks. All but the first exist only in {@link AlternativePolicy}. */
public enum Policy {
  PROBEKV,
  /** Every blocked request starts a probe, and an initiator whose probe returns aborts. */
  CHANDY_MISRA_HAAS,
  TIMEOUT_50_MS,
  TIMEOUT_1000_MS,
  /** A request aborts a younger holder, unless that is committing. */
  WOUND_WAIT,
  /** A request that is blocked by an older holder aborts. */
  WAIT_DIE
}
