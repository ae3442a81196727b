package io.probekv.server.loop;

import java.nio.file.Path;

/** Reads how long a hypervisor has withheld this machine's processors. */
final class StealTime {
  static final Path KERNEL_STATISTICS = Path.of("/proc/stat");

  private StealTime() {}

  /** Returns the mean over the processors since boot, or 0 if {@code statisticsFile} is absent. */
  static long readTotalMs(Path statisticsFile) {
    return (long)
        ProcessorTimes.readProcessors(statisticsFile).stream()
            .mapToLong(ProcessorTimes::stealMs)
            .average()
            .orElse(0);
  }
}
