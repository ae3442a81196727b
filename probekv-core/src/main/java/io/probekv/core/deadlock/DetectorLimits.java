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
   * The most paths that one probe follows. It ends where it would need more: in a dense graph,
   * probes that follow a sample of the paths saturate the loops on which shortcuts depend.
   */
  static final int PROBE_WIDTH = 8;

  /** The most calls of a large transaction to which a probe is sent. */
  static final int MAX_LARGE_WAIT_COUNT = 32;

  /** The limit for a probe older than one refresh interval, by which time shortcuts are faster. */
  static final int MAX_SLOW_PROBE_EDGES = 12;

  /** What shortcuts have shown outlasts two lost rounds. */
  static final int SHORTCUT_TTL_MS = 3 * (int) REFRESH_INTERVAL_MS;

  private DetectorLimits() {}
}
