package io.probekv.server.loop;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Reports the long runs of an operation that transactions wait for. It belongs to the thread that
 * runs the operation. See journal/bugs/late-stall.md.
 */
public final class StallReporter {
  private static final long MIN_COUNTED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MIN_LOGGED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The collectors' times count from here. The JVM's uptime also includes its initialization. */
  private static final long JVM_START_NANOS =
      TimeUnit.MILLISECONDS.toNanos(
              ManagementFactory.getRuntimeMXBean().getStartTime() - System.currentTimeMillis())
          + System.nanoTime();

  private final String description;
  private final Timer timer;
  private final Executor logExecutor;
  private final Consumer<String> logMessage;
  private long lastLogNanos;
  private boolean hasLogged;
  private int unloggedCount;

  /**
   * @param operation the value of the metric's label
   * @param description the subject of the log message, such as "A sync of the log"
   */
  public StallReporter(MeterRegistry meters, String operation, String description) {
    this(
        meters,
        operation,
        description,
        // Writing the message must not prolong the stall.
        ForkJoinPool.commonPool(),
        LoggerFactory.getLogger(StallReporter.class)::info);
  }

  StallReporter(
      MeterRegistry meters,
      String operation,
      String description,
      Executor logExecutor,
      Consumer<String> logMessage) {
    this.description = description;
    this.logExecutor = logExecutor;
    this.logMessage = logMessage;
    timer = meters.timer("probekv.stall", "operation", operation);
  }

  /** Takes two readings of {@link System#nanoTime}. */
  public void recordOperation(long startNanos, long endNanos) {
    if (endNanos - startNanos >= MIN_COUNTED_NANOS) {
      recordStall(endNanos - startNanos, endNanos);
    }
  }

  private void recordStall(long durationNanos, long endNanos) {
    timer.record(durationNanos, TimeUnit.NANOSECONDS);
    if (durationNanos < MIN_LOGGED_NANOS) {
      return;
    }
    if (hasLogged && endNanos - lastLogNanos < LOG_INTERVAL_NANOS) {
      unloggedCount++;
      return;
    }
    int omittedCount = unloggedCount;
    hasLogged = true;
    lastLogNanos = endNanos;
    unloggedCount = 0;
    logExecutor.execute(
        () -> logMessage.accept(formatMessage(durationNanos, endNanos, omittedCount)));
  }

  private String formatMessage(long durationNanos, long endNanos, int omittedCount) {
    long durationMs = TimeUnit.NANOSECONDS.toMillis(durationNanos);
    long endMs = TimeUnit.NANOSECONDS.toMillis(endNanos - JVM_START_NANOS);
    return description
        + " took "
        + durationMs
        + " ms, including "
        + measureCollectionMs(endMs - durationMs, endMs)
        + " ms of garbage collection"
        + (omittedCount == 0 ? "" : "; " + omittedCount + " earlier stalls were not logged");
  }

  /**
   * Returns how much of the interval since the JVM's start the last pause of each collector took.
   */
  private static long measureCollectionMs(long startMs, long endMs) {
    long totalMs = 0;
    for (GarbageCollectorMXBean collector :
        ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
      GcInfo pause = collector.getLastGcInfo();
      if (pause != null) {
        totalMs +=
            Math.max(
                0, Math.min(endMs, pause.getEndTime()) - Math.max(startMs, pause.getStartTime()));
      }
    }
    return totalMs;
  }
}
