package io.probekv.core.placement.report;

import io.probekv.protocol.cluster.ClusterMap;

/** How often a server contacts the placement leader. */
public final class ReportIntervals {
  public static final long RETRY_INTERVAL_MS = 500;
  private static final long MIN_REPORT_INTERVAL_MS = 1000;
  private static final long MAX_CLUSTER_REPORTS_PER_SECOND = 200;

  /** Bounds all reports, with those that news, a stale map or a missing answer cause. */
  private static final long MAX_PEAK_REPORTS_PER_SECOND = 800;

  private ReportIntervals() {}

  /**
   * Returns an interval that grows with the cluster, so that the placement leader's load does not.
   */
  public static long getReportIntervalMs(ClusterMap map) {
    return Math.max(
        MIN_REPORT_INTERVAL_MS, map.servers().size() * 1000L / MAX_CLUSTER_REPORTS_PER_SECOND);
  }

  /** Returns the least time between two reports of one server, whatever their causes. */
  public static long getMinSpacingMs(ClusterMap map) {
    return map.servers().size() * 1000L / MAX_PEAK_REPORTS_PER_SECOND;
  }
}
