package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.cli.Main;
import io.probekv.cli.admin.ClusterInitializer;
import io.probekv.cli.cluster.LoopbackPorts;
import io.probekv.client.ClientOptions;
import io.probekv.core.storage.log.SyncCounter;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.server.loop.ServerLoop;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.server.storage.StorageSettings;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class FatalErrorTest {
  private static final Path C_COMPILER = Path.of("/usr/bin/cc");

  @TempDir Path directory;
  private Process process;
  private long clusterId;

  /** Throws in a timer of a server's event loop. */
  static final class ThrowingLoop {
    public static void main(String[] arguments) throws InterruptedException {
      ServerLoop loop = ServerLoop.startLoops(1, new SimpleMeterRegistry()).get(0);
      loop.execute(
          () ->
              loop.schedule(
                  1,
                  () -> {
                    throw new IllegalStateException("invariant violated");
                  }));
      Thread.currentThread().join();
    }

    private ThrowingLoop() {}
  }

  @AfterEach
  void killProcess() throws Exception {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
    Files.deleteIfExists(StorageSettings.resolveSyncCounterFile(new ServerIdentity(clusterId, 1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/state/log/0000", ".sst"})
  @EnabledOnOs(OS.LINUX)
  void failedFsyncIsNotAcknowledgedAndStopsTheServerWithoutProof(String failingPath)
      throws Exception {
    String address = "127.0.0.1:" + LoopbackPorts.findFreeRange(3);
    Path trigger = directory.resolve("trigger");
    startProcess(
        Map.of(
            "LD_PRELOAD",
            compileLibrary(),
            "FAIL_SYNC_PATH",
            failingPath,
            "FAIL_SYNC_TRIGGER",
            trigger.toString()),
        Main.class,
        "server",
        "--standalone",
        "--zone=a",
        "--loops=1",
        "--listen=" + address,
        "--data-dir=" + directory.resolve("data"));
    clusterId =
        ClusterInitializer.initializeCluster(
                List.of(address), 1, Duration.ofMinutes(1), ClientOptions.DEFAULT)
            .clusterId();
    Request commit =
        new TxnRequest.Commit(
            1, TxnOptions.DEFAULT, List.of(new Write.Add(Key.of("counter"), 1, Write.NO_FLOOR)));
    try (ServerConnection connection = ServerConnection.open(address)) {
      org.awaitility.Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> connection.send(commit).join() instanceof Reply.Ok);
      Files.createFile(trigger);
      // Only a split waits for a flush of the store.
      assertThat(
              connection
                  .send(failingPath.equals(".sst") ? new ClusterRequest.Split(1) : commit)
                  .join())
          .isInstanceOf(Reply.Failure.class);
    }
    assertFatalExit("Input/output error");
    byte[] counter =
        Files.readAllBytes(
            StorageSettings.resolveSyncCounterFile(new ServerIdentity(clusterId, 1)));
    assertThat(ByteBuffer.wrap(counter).order(ByteOrder.LITTLE_ENDIAN).getLong())
        .as("the sync counter's epoch")
        .isEqualTo(SyncCounter.REVOKED_EPOCH)
        .isEven();
  }

  @Test
  void exceptionOnAnEventLoopStopsTheProcess() throws Exception {
    startProcess(Map.of(), ThrowingLoop.class);
    assertFatalExit("invariant violated");
  }

  private String compileLibrary() throws Exception {
    assumeTrue(Files.isExecutable(C_COMPILER), "needs " + C_COMPILER);
    String library = directory.resolve("failing_sync.so").toString();
    assertThat(
            new ProcessBuilder(
                    C_COMPILER.toString(),
                    "-shared",
                    "-fPIC",
                    "-o",
                    library,
                    "src/test/resources/failing_sync.c")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor())
        .isZero();
    return library;
  }

  private void startProcess(
      Map<String, String> environment, Class<?> mainClass, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                mainClass.getName()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile());
    builder.environment().putAll(environment);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("LC_ALL", "C");
    process = builder.start();
  }

  private void assertFatalExit(String cause) throws Exception {
    assertThat(process.waitFor()).isEqualTo(70);
    assertThat(directory.resolve("output")).content().contains(cause);
  }
}
