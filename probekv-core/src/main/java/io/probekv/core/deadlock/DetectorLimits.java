package io.probekv.core.deadlock;

/** The intervals and bounds that both sides of the detector share. */
final class DetectorLimits {
  /** The period in which stalled locks send their holds. */
  static final long REFRESH_INTERVAL_MS = 200;

  /**
   * The longest path of a probe. Longer cycles are left to shortcuts, which are too slow for the
   * cycles of 20 or more members that thrashing forms.
   */
  static final int MAX_PROBE_EDGES = 64;

  /**
   * The most paths that one probe follows. Wider probes flood a dense graph, in which shortcuts
   * cost less.
   */
  static final int PROBE_WIDTH = 8;

  /** The limit for a probe older than one refresh interval, by which time shortcuts are faster. */
  static final int MAX_SLOW_PROBE_EDGES = 12;

  /**
   * Pairing every incoming path with every outgoing one is linear if either side has at most this
   * many. Only larger products draw on a {@link MessageBudget}.
   */
  static final int MAX_LINEAR_FACTOR = 4;

  private DetectorLimits() {}
}
