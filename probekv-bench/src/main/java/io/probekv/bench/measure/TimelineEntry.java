package io.probekv.bench.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The transactions that ended in one second. Second 0 is the first after the warm-up. */
public record TimelineEntry(
    int second,
    long offered,
    long committed,
    long failed,
    double p50Ms,
    double p99Ms,
    double maxMs,
    boolean sloMet,
    Map<String, Long> aborts) {
  /** Returns the entry for {@code runSecond}, which counts from the start of the warm-up. */
  public static TimelineEntry of(RunRecorder recorder, int runSecond) {
    Measurements measured = recorder.getTimeline().get(runSecond);
    LatencySummary latency = measured.getLatency(Metrics.PAYMENT_LATENCY);
    return new TimelineEntry(
        runSecond - recorder.getSchedule().getStartSecond(1),
        measured.getCount(Metrics.OFFERED),
        measured.getCount(Metrics.COMMITTED),
        measured.getCount(Metrics.FAILED),
        latency.p50Ms(),
        latency.p99Ms(),
        latency.maxMs(),
        Slo.isMet(measured),
        measured.getCounts(Metrics.ABORTS_PREFIX));
  }

  /** Returns every measured second, and each later one in which a transaction ended. */
  public static List<TimelineEntry> listEntries(RunRecorder recorder) {
    List<TimelineEntry> entries = new ArrayList<>();
    for (int i = recorder.getSchedule().getStartSecond(1); i < recorder.getTimeline().size(); i++) {
      TimelineEntry entry = of(recorder, i);
      if (i < recorder.getSchedule().getTotalSeconds() || entry.committed() + entry.failed() > 0) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Returns the entry as one line of live progress. */
  public String formatLine() {
    return String.format(
        Locale.ROOT,
        "%7s %,9d committed/s  p50 %7.1f ms  p99 %7.1f ms  max %7.1f ms  failed %d%s",
        second < 0 ? "warm-up" : (second + 1) + " s",
        committed,
        p50Ms,
        p99Ms,
        maxMs,
        failed,
        aborts.isEmpty() ? "" : "  aborts " + aborts);
  }
}
