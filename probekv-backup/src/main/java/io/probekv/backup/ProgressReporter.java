package io.probekv.backup;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Printable;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Counts processed keys and prints a line about once a second. Thread-safe. */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrintWriter output;
  private final String activity;
  private final long startNanos = System.nanoTime();
  private final int rangeCount;
  private long lastReportNanos = startNanos;
  private long lastRetryNanos = startNanos - INTERVAL_NANOS;
  private long keyCount;
  private int finishedRangeCount;

  ProgressReporter(PrintWriter output, String activity, int rangeCount) {
    this.output = output;
    this.activity = activity;
    this.rangeCount = rangeCount;
  }

  synchronized void recordKeys(long count) {
    keyCount += count;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      output.printf(
          Locale.ROOT,
          "%s: %,d keys (%d%%), %,.0f keys/s%n",
          activity,
          keyCount,
          100 * finishedRangeCount / Math.max(1, rangeCount),
          keyCount * 1e9 / (nowNanos - startNanos));
    }
  }

  synchronized void recordFinishedRange() {
    finishedRangeCount++;
  }

  synchronized void reportRetry(ProbeKvException error) {
    if (error.isRetryable() && System.nanoTime() - lastRetryNanos >= INTERVAL_NANOS) {
      lastRetryNanos = System.nanoTime();
      output.println(
          "Repeating a range: " + Printable.escapeText(String.valueOf(error.getMessage())));
    }
  }
}
