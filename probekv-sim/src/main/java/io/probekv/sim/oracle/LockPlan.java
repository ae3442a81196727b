package io.probekv.sim.oracle;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;

/**
 * The requests of one transaction.
 *
 * @param rollbackAfterMicros when the client rolls back unless it has sent its commit; 0 for never
 */
record LockPlan(List<Step> steps, List<Write> writes, int lockTimeoutMs, long rollbackAfterMicros) {
  /** Longer than any run, so that only deadlock handling can end the wait. */
  static final int LONG_LOCK_TIMEOUT_MS = 120_000;

  /** One lock request, and the client's delay after its grant. */
  record Step(List<Key> keys, boolean isExclusive, long delayMicros) {}
}
