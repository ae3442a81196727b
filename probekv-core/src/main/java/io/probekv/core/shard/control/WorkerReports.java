package io.probekv.core.shard.control;

import io.probekv.protocol.control.StandbyRequest.Report;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The reports of a standby's workers, in the memory of the first shard's leader. Each replica of a
 * worker's shard may run that worker. The table keeps the report of the one that works best.
 */
final class WorkerReports {
  /** A worker reports twice a second. */
  private static final long REPORT_TIMEOUT_MS = 2000;

  private record Entry(Report report, long expiryMs) {
    boolean hasExpired(long nowMs) {
      return nowMs >= expiryMs;
    }
  }

  private final Map<Integer, Entry> entriesByPartition = new TreeMap<>();

  void addReport(Report report, long nowMs) {
    entriesByPartition.values().removeIf(entry -> entry.report().standbyId() != report.standbyId());
    entriesByPartition.merge(
        report.partitionIndex(),
        new Entry(report, nowMs + REPORT_TIMEOUT_MS),
        (earlier, later) ->
            earlier.hasExpired(nowMs) || replacesReport(report, earlier.report())
                ? new Entry(earlier.report().mergeLater(report), later.expiryMs())
                : new Entry(report.mergeLater(earlier.report()), earlier.expiryMs()));
  }

  List<Report> listReports(long standbyId, long nowMs) {
    return entriesByPartition.values().stream()
        .filter(entry -> entry.report().standbyId() == standbyId)
        .map(entry -> entry.hasExpired(nowMs) ? entry.report().markExpired() : entry.report())
        .toList();
  }

  private static boolean replacesReport(Report report, Report earlier) {
    return report.spareServerId() == earlier.spareServerId()
        || computeRank(report) > computeRank(earlier);
  }

  private static int computeRank(Report report) {
    int healthRank =
        report.isFatal() ? 3 : !report.isFailing() ? 2 : report.hasSourceInput() ? 1 : 0;
    return 2 * healthRank + (report.spareServerId() == 0 ? 1 : 0);
  }
}
