package io.probekv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileErrorMessageTest {
  @Test
  void missingFileIsReportedWithItsPathAndReason(@TempDir Path directory) {
    assertThat(runFailingCommand("certs", "renew-server", "--dir=" + directory, "--hosts=db1"))
        .isEqualTo("probekv: " + directory + "/authority/ca.crt: No such file or directory");
  }

  @Test
  void regularFileInsteadOfDirectoryIsReportedWithItsPathAndReason(@TempDir Path directory)
      throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    assertThat(runFailingCommand("cluster", "start", "--dir=" + file, "--base-port=0"))
        .isEqualTo("probekv: " + file + ": File exists");
    assertThat(runFailingCommand("certs", "create", "--dir=" + file, "--hosts=db1"))
        .isEqualTo("probekv: " + file + "/authority: Not a directory");
  }

  private static String runFailingCommand(String... arguments) {
    StringWriter errorOutput = new StringWriter();
    int exitCode = Main.createCommandLine().setErr(new PrintWriter(errorOutput)).execute(arguments);
    assertThat(exitCode).isEqualTo(1);
    return errorOutput.toString().strip();
  }
}
