package io.probekv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup --connect=127.0.0.1:19990 s3:/bucket/file",
        "backup --connect=127.0.0.1:19990 s3://bucket/../file",
        "backup --connect=127.0.0.1:19990 --continuous gs:/bucket/prefix/",
        "restore --connect=127.0.0.1:19990 S3://bucket/file",
        "verify-backup https://host/file",
        "certs create --dir=file:///certificates --hosts=db1",
        "cluster stop --dir=hdfs://host/cluster"
      })
  @Timeout(30)
  void urlIsNeverTakenForLocalPath(String arguments) {
    assertThat(runCommand(2, arguments.split(" ", -1))).contains("is a URL");
  }

  private static String runFailingCommand(String... arguments) {
    return runCommand(1, arguments);
  }

  private static String runCommand(int expectedExitCode, String... arguments) {
    StringWriter errorOutput = new StringWriter();
    int exitCode = Main.createCommandLine().setErr(new PrintWriter(errorOutput)).execute(arguments);
    assertThat(exitCode).isEqualTo(expectedExitCode);
    return errorOutput.toString().strip();
  }
}
