package io.probekv.server.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** One processor's line of {@code /proc/stat}, with times since boot. */
record ProcessorTimes(int index, long totalMs, long idleMs, long stealMs) {
  private static final int IDLE_COLUMN_INDEX = 3;
  private static final int IO_WAIT_COLUMN_INDEX = 4;
  private static final int STEAL_COLUMN_INDEX = 7;
  private static final int MS_PER_CLOCK_TICK = 10;

  /** Returns no processor if {@code statisticsFile} is absent. */
  static List<ProcessorTimes> readProcessors(Path statisticsFile) {
    try (Stream<String> lines = Files.lines(statisticsFile)) {
      return lines
          .skip(1)
          .takeWhile(line -> line.startsWith("cpu"))
          .map(ProcessorTimes::parseLine)
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  private static ProcessorTimes parseLine(String line) {
    String[] fields = line.split(" ", -1);
    // The later columns are included in the first two.
    long[] timesMs =
        Arrays.stream(fields, 1, STEAL_COLUMN_INDEX + 2)
            .mapToLong(field -> MS_PER_CLOCK_TICK * Long.parseLong(field))
            .toArray();
    return new ProcessorTimes(
        Integer.parseInt(fields[0].substring("cpu".length())),
        Arrays.stream(timesMs).sum(),
        timesMs[IDLE_COLUMN_INDEX] + timesMs[IO_WAIT_COLUMN_INDEX],
        timesMs[STEAL_COLUMN_INDEX]);
  }
}
