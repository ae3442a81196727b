package io.probekv.cli.backup;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Counts processed keys and prints a line about once a second. */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private final PrintWriter output;
  private final String activity;
  private final long totalKeyCount;
  private final long startNanos = System.nanoTime();
  private long lastReportNanos = startNanos;
  private long keyCount;

  /** {@code totalKeyCount} is 0 if it is unknown. */
  ProgressReporter(PrintWriter output, String activity, long totalKeyCount) {
    this.output = output;
    this.activity = activity;
    this.totalKeyCount = totalKeyCount;
  }

  void recordEntries(List<BackupEntry> entries) {
    keyCount += entries.size();
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      output.printf(
          Locale.ROOT,
          "%s: %,d keys%s, %,.0f keys/s%n",
          activity,
          keyCount,
          totalKeyCount == 0 ? "" : " (" + (100 * keyCount / totalKeyCount) + "%)",
          keyCount * 1e9 / (nowNanos - startNanos));
    }
  }

  long getKeyCount() {
    return keyCount;
  }
}
