package io.probekv.server.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Reads how long a hypervisor has withheld this machine's processors. */
final class StealTime {
  static final Path KERNEL_STATISTICS = Path.of("/proc/stat");
  private static final int STEAL_COLUMN_INDEX = 8;
  private static final int MS_PER_CLOCK_TICK = 10;

  private StealTime() {}

  /** Returns the mean over the processors since boot, or 0 if {@code statisticsFile} is absent. */
  static long readTotalMs(Path statisticsFile) {
    try (Stream<String> lines = Files.lines(statisticsFile)) {
      return (long)
          lines
              .skip(1)
              .takeWhile(line -> line.startsWith("cpu"))
              .mapToLong(
                  line ->
                      MS_PER_CLOCK_TICK * Long.parseLong(line.split(" ", -1)[STEAL_COLUMN_INDEX]))
              .average()
              .orElse(0);
    } catch (IOException e) {
      return 0;
    }
  }
}
