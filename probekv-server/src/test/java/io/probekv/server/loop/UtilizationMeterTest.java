package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UtilizationMeterTest {
  @TempDir Path directory;

  @Test
  void busyProcessorsOfTheAffinityMaskCountUnlessTheLoopsAreIdle() throws IOException {
    Files.writeString(directory.resolve("status"), "Name:\tjava\nCpus_allowed:\t00,00000002\n");
    UtilizationMeter meter = createMeter();
    writeStatistics("cpu1 0 0 0 1000 0 0 0 0 0 0");
    assertThat(meter.measurePercent(45)).isEqualTo(45);

    writeStatistics("cpu1 60 0 20 1005 5 0 0 10 0 0");

    assertThat(meter.measurePercent(45)).isEqualTo(90);
    assertThat(meter.measurePercent(95)).isEqualTo(95);
    assertThat(meter.measurePercent(2)).isEqualTo(6);
  }

  @Test
  void onlyTheLoopsCountWithoutTheKernelFiles() {
    assertThat(createMeter().measurePercent(45)).isEqualTo(45);
  }

  private UtilizationMeter createMeter() {
    return new UtilizationMeter(directory.resolve("stat"), directory.resolve("status"));
  }

  /** Processor 0 is idle for the test's whole duration, and outside the mask. */
  private void writeStatistics(String allowedProcessorLine) throws IOException {
    long idleTicks = Files.exists(directory.resolve("stat")) ? 1100 : 1000;
    Files.writeString(
        directory.resolve("stat"),
        "cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 0 0 0 %d 0 0 0 0 0 0\n%s\n"
            .formatted(idleTicks, allowedProcessorLine));
  }
}
