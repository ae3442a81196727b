package io.probekv.core.placement.group;

import io.probekv.core.placement.planner.ReportTable;
import io.probekv.core.placement.report.ReportIntervals;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ClusterMap;
import java.util.function.LongConsumer;

/**
 * Bounds the share of the placement leader's loop that plans take, on a machine of any speed. See
 * journal/decisions/placement-leader-work.md.
 */
final class PlanSchedule {
  /** After a plan, the loop runs without one for this many times its duration. */
  private static final int PAUSE_FACTOR = 20;

  private final Loop loop;
  private long lastPlanMs;
  private long pauseEndMs = Long.MIN_VALUE;

  PlanSchedule(Loop loop) {
    this.loop = loop;
    lastPlanMs = loop.getMonotonicMs();
  }

  /** Passes the time since the previous plan to {@code plan}, if the next is due. */
  void runIfDue(ClusterMap map, LongConsumer plan) {
    long startMs = loop.getMonotonicMs();
    long elapsedMs = startMs - lastPlanMs;
    // A plan takes time proportional to the cluster's size.
    if (elapsedMs < map.servers().size() || startMs < pauseEndMs) {
      return;
    }
    lastPlanMs = startMs;
    long startMicros = loop.readMonotonicMicros();
    // Reports say nothing about a time in which this leader did not run.
    plan.accept(Math.min(elapsedMs, ReportIntervals.getReportIntervalMs(map)));
    long endMicros = loop.readMonotonicMicros();
    long pauseMs = PAUSE_FACTOR * (endMicros - startMicros) / 1000;
    pauseEndMs = endMicros / 1000 + Math.min(pauseMs, ReportTable.getLivenessTimeoutMs(map));
  }
}
