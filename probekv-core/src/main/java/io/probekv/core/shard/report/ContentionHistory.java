package io.probekv.core.shard.report;

import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The keys of one loop's shards that caused the most lock waiting in each minute of the last hour.
 * Its memory is bounded by 3 MiB, so keys that cause little waiting are dropped.
 */
final class ContentionHistory {
  private static final long PERIOD_MS = 60_000;
  private static final long RETENTION_MS = 60 * PERIOD_MS;

  /** What is kept of a finished period. It exceeds the largest report. */
  private static final int MAX_PERIOD_BYTES = 24 << 10;

  private static final int MAX_CURRENT_KEY_COUNT = 256;
  private static final int MAX_TRIMMED_CURRENT_BYTES = 256 << 10;
  private static final int OBJECT_OVERHEAD_BYTES = 160;

  private record Period(long endMs, List<ContentionReport> reports) {}

  private final ArrayDeque<Period> periods = new ArrayDeque<>();
  private final Map<Key, ContentionReport> currentReports = new LinkedHashMap<>();
  private long currentEndMs;

  void addSample(ContentionReport sample) {
    currentReports.merge(sample.key(), sample, ContentionReport::mergeWith);
    if (currentReports.size() > MAX_CURRENT_KEY_COUNT) {
      takeLargestReports(MAX_TRIMMED_CURRENT_BYTES)
          .forEach(report -> currentReports.put(report.key(), report));
    }
  }

  /** Finishes the current period and drops old ones, as due at the monotonic time {@code nowMs}. */
  void advanceTime(long nowMs) {
    if (nowMs < currentEndMs) {
      return;
    }
    if (!currentReports.isEmpty()) {
      periods.add(new Period(currentEndMs, takeLargestReports(MAX_PERIOD_BYTES)));
    }
    periods.removeIf(period -> period.endMs() <= nowMs - RETENTION_MS);
    currentEndMs = nowMs + PERIOD_MS;
  }

  /** Returns a report for each key and period. The caller merges them. */
  List<ContentionReport> listReports() {
    return Stream.concat(
            periods.stream().flatMap(period -> period.reports().stream()),
            currentReports.values().stream())
        .toList();
  }

  /** Empties the current period, and returns at most half as many keys as it can hold. */
  private List<ContentionReport> takeLargestReports(int maxBytes) {
    List<ContentionReport> largest = new ArrayList<>();
    int byteCount = 0;
    for (ContentionReport report : ContentionReport.mergeByKey(currentReports.values().stream())) {
      byteCount += estimateBytes(report);
      if (byteCount > maxBytes || largest.size() == MAX_CURRENT_KEY_COUNT / 2) {
        break;
      }
      largest.add(report);
    }
    currentReports.clear();
    return largest;
  }

  private static int estimateBytes(ContentionReport report) {
    int byteCount = OBJECT_OVERHEAD_BYTES + report.key().getBytes().length;
    for (ContentionReport.Blocker blocker : report.blockers()) {
      byteCount += OBJECT_OVERHEAD_BYTES + Character.BYTES * blocker.label().length();
    }
    return byteCount;
  }
}
