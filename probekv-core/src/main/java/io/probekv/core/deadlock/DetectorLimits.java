package io.probekv.core.deadlock;

/** The intervals and bounds that both sides of the detector share. */
final class DetectorLimits {
  /**
   * The period of repeated notices, probes and shortcuts. A hold that blocks for a whole period is
   * stalled.
   */
  static final long REFRESH_INTERVAL_MS = 200;

  /** The longest path of a probe. Longer cycles are left to shortcuts. */
  static final int MAX_PROBE_EDGES = 16;

  /** The longest path of a shortcut, and so the longest cycle that is detected. */
  static final int MAX_CYCLE_EDGES = 2048;

  private DetectorLimits() {}
}
