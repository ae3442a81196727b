package io.probekv.sim.oracle;

import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /** Returns the locks of the step {@code index}, or of the commit if there is no such step. */
  Map<Key, LockMode> listLocks(int index) {
    Map<Key, LockMode> locks = new LinkedHashMap<>();
    if (index < steps.size()) {
      LockMode mode = steps.get(index).isExclusive() ? LockMode.EXCLUSIVE : LockMode.SHARED;
      steps.get(index).keys().forEach(key -> locks.put(key, mode));
    } else {
      writes.forEach(
          write ->
              locks.put(
                  write.key(), write instanceof Write.Add ? LockMode.ADD : LockMode.EXCLUSIVE));
    }
    return locks;
  }
}
