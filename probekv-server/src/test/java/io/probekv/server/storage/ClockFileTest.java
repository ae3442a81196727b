package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.wire.ClusterVersions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockFileTest {
  @TempDir Path directory;

  @Test
  void keepsTheLastTimeAndGeneration() {
    assertThat(openFile().getSavedMicros()).isZero();
    ClockFile file = openFile();
    file.saveTime(5, 2);
    file.saveTime(7, 3);

    assertThat(openFile().getSavedMicros()).isEqualTo(7);
    assertThat(openFile().getSavedGeneration()).isEqualTo(3);
  }

  @Test
  void generationIsWrittenOnlyAfterTheWriterHasRun() {
    List<Runnable> writes = new ArrayList<>();
    ClockFile file = new ClockFile(directory, ClusterVersions.THIRD, writes::add);
    file.saveTime(0, 3);
    assertThat(file.hasWritten(3)).isFalse();

    writes.forEach(Runnable::run);

    assertThat(file.hasWritten(3)).isTrue();
  }

  @Test
  void fileOfThePreviousReleaseHasNoGeneration() throws IOException {
    Files.write(directory.resolve("clock"), ByteBuffer.allocate(16).putLong(7).putLong(~7).array());

    assertThat(openFile().getSavedMicros()).isEqualTo(7);
    assertThat(openFile().getSavedGeneration()).isZero();
    assertThat(openFile().wasIntact()).isTrue();
    assertThat(new ClockFile(directory, ClusterVersions.FOURTH, Runnable::run).wasIntact())
        .isFalse();
  }

  @Test
  void ignoresADamagedTime() throws IOException {
    openFile().saveTime(7, 1);
    Files.write(directory.resolve("clock"), new byte[] {1}, StandardOpenOption.WRITE);

    assertThat(openFile().getSavedMicros()).isZero();
  }

  @Test
  void fileIsIntactOnlyIfEveryByteIsValid() throws IOException {
    assertThat(openFile().wasIntact()).isFalse();
    openFile().saveTime(7, 3);
    assertThat(openFile().wasIntact()).isTrue();
    byte[] intactBytes = Files.readAllBytes(directory.resolve("clock"));

    for (int index = 0; index < intactBytes.length; index++) {
      byte[] damagedBytes = intactBytes.clone();
      damagedBytes[index] ^= 1;
      Files.write(directory.resolve("clock"), damagedBytes);
      assertThat(openFile().wasIntact()).as("byte %d", index).isFalse();
    }
  }

  @Test
  void failedWriteOfAGenerationLeavesNoFile() throws IOException {
    Files.createDirectory(directory.resolve("clock"));
    ClockFile file = openFile();

    file.saveTime(7, 3);

    assertThat(file.hasWritten(3)).isTrue();
    assertThat(directory.resolve("clock")).doesNotExist();
  }

  private ClockFile openFile() {
    return new ClockFile(directory, ClusterVersions.THIRD, Runnable::run);
  }
}
