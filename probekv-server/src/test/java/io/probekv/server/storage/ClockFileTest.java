package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockFileTest {
  @TempDir Path directory;

  @Test
  void keepsTheLastTime() {
    assertThat(openFile().getSavedMicros()).isZero();
    ClockFile file = openFile();
    file.saveTime(5);
    file.saveTime(7);

    assertThat(openFile().getSavedMicros()).isEqualTo(7);
  }

  @Test
  void ignoresADamagedTime() throws IOException {
    openFile().saveTime(7);
    Files.write(directory.resolve("clock"), new byte[] {1}, StandardOpenOption.WRITE);

    assertThat(openFile().getSavedMicros()).isZero();
  }

  private ClockFile openFile() {
    return new ClockFile(directory, Runnable::run);
  }
}
