package io.probekv.process;

import static org.awaitility.Awaitility.await;

import io.probekv.server.command.ServerMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A server process that belongs to no {@code LocalCluster}. */
final class ExtraServer implements AutoCloseable {
  private final Process process;
  private final Path logFile;

  ExtraServer(Path dataDirectory, String... arguments) throws IOException {
    logFile = Path.of(dataDirectory + ".log");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                ServerMain.class.getName(),
                "server",
                "--loops=1",
                "--data-dir=" + dataDirectory,
                "--exit-with-pid=" + ProcessHandle.current().pid()));
    command.addAll(List.of(arguments));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  void awaitOutput(String text) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> Files.readString(logFile), log -> log.contains(text));
  }

  /** Waits for the exit, and returns the output. */
  String awaitExit() throws IOException, InterruptedException {
    process.waitFor();
    return Files.readString(logFile);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
