package io.probekv.core.lock;

import java.util.Set;

/**
 * How far a waiter has been passed since it first became the head. One that displaces it shares its
 * state, so that successive heads do not renew the bound.
 */
final class HeadState {
  final long sinceMs;
  final long sinceSerial;

  /** The last serial of the second generation of holders, or 0 until a cycle has needed it. */
  long secondGenerationSerial;

  /** The ages of the first generation's readers that have left, which their retries keep. */
  Set<Long> releasedAges = Set.of();

  HeadState(long sinceMs, long sinceSerial) {
    this.sinceMs = sinceMs;
    this.sinceSerial = sinceSerial;
  }
}
