package io.probekv.server.loop;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Measures how much of a server's capacity is in use: that of its loops, or that of the processors
 * on which it may run. Loops that outnumber their processors never become fully busy.
 */
public final class UtilizationMeter {
  private static final String AFFINITY_PREFIX = "Cpus_allowed:";
  private static final long MIN_WINDOW_MS = 500;

  /** Keeps other processes' load from making an idle server look busy. */
  private static final int MAX_LOOPS_PER_PROCESSOR = 3;

  private final Path statisticsFile;
  private final BigInteger affinityMask;
  private long previousTotalMs;
  private long previousIdleMs;
  private int processorPercent;

  public UtilizationMeter() {
    this(StealTime.KERNEL_STATISTICS, Path.of("/proc/self/status"));
  }

  UtilizationMeter(Path statisticsFile, Path processStatusFile) {
    this.statisticsFile = statisticsFile;
    affinityMask = readAffinityMask(processStatusFile);
  }

  /** Returns the utilization of a server whose mean loop is {@code loopPercent} busy. */
  public synchronized int measurePercent(int loopPercent) {
    List<ProcessorTimes> processors =
        ProcessorTimes.readProcessors(statisticsFile).stream()
            .filter(processor -> affinityMask.testBit(processor.index()))
            .toList();
    long windowMs = processors.stream().mapToLong(ProcessorTimes::totalMs).sum() - previousTotalMs;
    long idleMs = processors.stream().mapToLong(ProcessorTimes::idleMs).sum() - previousIdleMs;
    if (Math.abs(windowMs) > MIN_WINDOW_MS * processors.size()) {
      processorPercent = (int) Math.min(100, 100 - 100 * idleMs / windowMs);
      previousTotalMs += windowMs;
      previousIdleMs += idleMs;
    }
    return Math.max(loopPercent, Math.min(processorPercent, MAX_LOOPS_PER_PROCESSOR * loopPercent));
  }

  /** Returns 0 if {@code processStatusFile} is absent. */
  private static BigInteger readAffinityMask(Path processStatusFile) {
    try (Stream<String> lines = Files.lines(processStatusFile)) {
      return lines
          .filter(line -> line.startsWith(AFFINITY_PREFIX))
          .map(line -> line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""))
          .map(digits -> new BigInteger(digits, 16))
          .findFirst()
          .orElse(BigInteger.ZERO);
    } catch (IOException e) {
      return BigInteger.ZERO;
    }
  }
}
