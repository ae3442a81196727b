package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StealTimeTest {
  @Test
  void totalIsTheMeanOverProcessorsAndZeroWithoutTheFile(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("stat");
    assertThat(StealTime.readTotalMs(file)).isZero();
    Files.writeString(
        file,
        """
        cpu  20 0 40 900 6 0 8 400 0 0
        cpu0 10 0 20 450 3 0 4 100 0 0
        cpu1 10 0 20 450 3 0 4 300 0 0
        intr 1 2 3 4 5 6 7 8 9
        """);
    assertThat(StealTime.readTotalMs(file)).isEqualTo(2000);
  }
}
