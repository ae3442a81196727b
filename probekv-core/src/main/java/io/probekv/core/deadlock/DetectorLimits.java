package io.probekv.core.deadlock;

import io.probekv.protocol.peer.ProbeAttachment;

/** The intervals and bounds that both sides of the detector share. */
final class DetectorLimits {
  /**
   * The period of repeated notices, probes and shortcuts. A hold that blocks for a whole period is
   * stalled.
   */
  static final long REFRESH_INTERVAL_MS = 200;

  /**
   * The longest path of a probe. Longer cycles are left to shortcuts, which are too slow for the
   * cycles of 20 or more members that thrashing forms.
   */
  static final int MAX_PROBE_EDGES = 64;

  /** The limit for a probe older than one refresh interval, by which time shortcuts are faster. */
  static final int MAX_SLOW_PROBE_EDGES = 12;

  /** The longest path of a shortcut, and so the longest cycle that is detected. */
  static final int MAX_CYCLE_EDGES = 2048;

  /**
   * The probes that hot counters start have priorities from here to below {@code Long.MAX_VALUE},
   * above every age.
   */
  static final long MIN_COUNTER_PRIORITY = Long.MAX_VALUE - Long.SIZE;

  private DetectorLimits() {}

  static boolean isCounterProbe(ProbeAttachment header) {
    return header.priority() >= MIN_COUNTER_PRIORITY && header.priority() != Long.MAX_VALUE;
  }
}
