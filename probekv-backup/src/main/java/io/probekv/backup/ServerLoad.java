package io.probekv.backup;

import java.time.Duration;
import java.util.function.IntSupplier;

/** Tells whether this server has CPU time to spare. It is not thread-safe. */
final class ServerLoad {
  private static final int MAX_QUEUEING_DELAY_MICROS = 1000;

  /** Above this utilization, a loop that wakes often has to wait for a CPU. */
  private static final double MAX_UTILIZATION = 0.8;

  private final IntSupplier getQueueingDelayMicros;
  private long lastCpuNanos = readCpuNanos();
  private long lastCheckNanos = System.nanoTime();

  ServerLoad(IntSupplier getQueueingDelayMicros) {
    this.getQueueingDelayMicros = getQueueingDelayMicros;
  }

  /** Returns whether a loop has a queue, or the process has filled its CPUs since the last call. */
  boolean checkBusy() {
    long cpuNanos = readCpuNanos();
    long nowNanos = System.nanoTime();
    double usedCpuCount = (double) (cpuNanos - lastCpuNanos) / (nowNanos - lastCheckNanos);
    lastCpuNanos = cpuNanos;
    lastCheckNanos = nowNanos;
    return usedCpuCount > MAX_UTILIZATION * Runtime.getRuntime().availableProcessors()
        || getQueueingDelayMicros.getAsInt() > MAX_QUEUEING_DELAY_MICROS;
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
