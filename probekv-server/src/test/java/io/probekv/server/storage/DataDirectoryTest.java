package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final ServerIdentity IDENTITY = new ServerIdentity(0x1234_5678_9abc_def0L, 12);
  private static final String TEXT = IdentityFile.formatText(IDENTITY);
  private static final String TEXT_WITHOUT_CHECKSUM =
      TEXT.substring(TEXT.indexOf('\n') + 1).replace("version=3", "version=1");
  private static final String TEXT_OF_VERSION_2 =
      "checksum=5d169d35\nformat_version=2\ncluster_id=123456789abcdef0\nserver_id=12\n";

  @TempDir Path root;
  private DataDirectory directory;

  @BeforeEach
  void openDirectory() throws IOException {
    directory = DataDirectory.open(root);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noBitFlipOrTruncationYieldsAnotherIdentityOrARefusal(boolean hasOwnerMarker)
      throws IOException {
    Files.createDirectory(root.resolve("state"));
    if (hasOwnerMarker) {
      new StateDirectory(directory).prepareDirectories(IDENTITY);
    }
    for (String original : List.of(TEXT, TEXT_OF_VERSION_2)) {
      for (String text : listDamagedTexts(original)) {
        writeIdentityText(text);
        assertThat(directory.readIdentity()).as(text).isEqualTo(hasOwnerMarker ? IDENTITY : null);
      }
    }
  }

  @Test
  void fileWithoutChecksumIsCorrectedByTheMembershipOnlyInOneDigit() throws IOException {
    writeIdentityText(TEXT_WITHOUT_CHECKSUM.replace("server_id=12", "server_id=13"));
    assertThatThrownBy(() -> directory.acceptAssignedIdentity(IDENTITY))
        .hasMessageContaining("belongs to server 13");
    assertThatThrownBy(() -> directory.writeIdentity(new ServerIdentity(7, 13)))
        .hasMessageContaining("belongs to server 13");
    directory.writeIdentity(IDENTITY);
    assertThat(root.resolve(IdentityFile.NAME)).hasContent(TEXT);
    assertThat(root.resolve("damaged-1." + IdentityFile.NAME)).content().contains("server_id=13");
  }

  @Test
  void olderVersionIsUpgradedSoThatItsReleaseRefusesIt() throws IOException {
    for (String text : List.of(TEXT_WITHOUT_CHECKSUM, TEXT_OF_VERSION_2)) {
      writeIdentityText(text);
      assertThat(directory.readIdentity()).isEqualTo(IDENTITY);
      directory.writeIdentity(IDENTITY);
      assertThat(root.resolve(IdentityFile.NAME)).content().contains("format_version=3");
      assertThat(root.resolve("damaged-1." + IdentityFile.NAME)).doesNotExist();
    }
  }

  @Test
  void newDirectoryAndExistingStateAreOnlyForTheirOwner() throws IOException {
    DataDirectory.open(root.resolve("new")).close();
    Files.setPosixFilePermissions(
        Files.createDirectory(root.resolve("state")), PosixFilePermissions.fromString("rwxr-xr-x"));
    new StateDirectory(directory).prepareDirectories(IDENTITY);
    for (String name : List.of("new", "state")) {
      assertThat(Files.getPosixFilePermissions(root.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void newerVersionIsRefusedAndUnchanged() throws IOException {
    new StateDirectory(directory).prepareDirectories(IDENTITY);
    for (String text :
        List.of(
            TEXT.replace("version=3", "version=4"),
            TEXT_WITHOUT_CHECKSUM.replace("version=1", "version=7"),
            "checksum=00000000\n" + TEXT_WITHOUT_CHECKSUM.replace("version=1", "version=7"))) {
      writeIdentityText(text);
      assertThatThrownBy(() -> directory.writeIdentity(IDENTITY))
          .hasMessageContaining("has format_version");
      assertThat(root.resolve(IdentityFile.NAME)).hasContent(text);
    }
  }

  @Test
  void stateOfAnotherServerIsRefusedWhateverTheIdentityFileHolds() throws IOException {
    new StateDirectory(directory).prepareDirectories(new ServerIdentity(7, 12));
    for (String text : List.of("", TEXT, TEXT_WITHOUT_CHECKSUM)) {
      writeIdentityText(text);
      assertThatThrownBy(() -> directory.acceptAssignedIdentity(IDENTITY))
          .hasMessageContaining("belongs to");
      assertThatThrownBy(() -> directory.writeIdentity(IDENTITY))
          .hasMessageContaining("belongs to");
      assertThat(root.resolve("state/log")).isDirectory();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"identity.properties", "state", "state/report.txt", "state/owner-v2-7-12"})
  void filesOfAnotherProgramOrFormatAreRefusedAndUnchanged(String name) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "user=alice");
    assertThatThrownBy(() -> directory.acceptAssignedIdentity(IDENTITY))
        .hasMessageContaining("not a probekv data directory");
    assertThatThrownBy(() -> directory.writeIdentity(IDENTITY))
        .hasMessageContaining("not a probekv data directory");
    assertThat(file).hasContent("user=alice");
  }

  @Test
  void stateOfUnknownOwnerIsQuarantined() throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve("state/log")).resolve("0000000001.log"), "entries");
    directory.acceptAssignedIdentity(IDENTITY);
    assertThat(root.resolve("state")).doesNotExist();
    assertThat(root.resolve("damaged-1/log/0000000001.log")).hasContent("entries");
  }

  /** Returns every truncation of {@code original}, and every text that differs in one bit. */
  private static List<String> listDamagedTexts(String original) {
    List<String> texts = new ArrayList<>();
    for (int offset = 0; offset < original.length(); offset++) {
      texts.add(original.substring(0, offset));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        texts.add(
            original.substring(0, offset)
                + (char) (original.charAt(offset) ^ (1 << bit))
                + original.substring(offset + 1));
      }
    }
    return texts;
  }

  private void writeIdentityText(String text) throws IOException {
    Files.writeString(root.resolve(IdentityFile.NAME), text, StandardCharsets.ISO_8859_1);
  }
}
