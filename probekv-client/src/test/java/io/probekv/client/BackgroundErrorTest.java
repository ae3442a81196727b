package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.internal.FeedTransport;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.testprogram.MinimalProgram;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An error on the client's own threads ends the call that it affects. */
class BackgroundErrorTest extends FakeClusterFixture {
  @Test
  void clientWorksWithoutTheModuleJdkNet(@TempDir Path directory) throws Exception {
    runMinimalProgram(
        directory,
        "--limit-modules=java.base,java.logging",
        "--class-path=" + System.getProperty("java.class.path"));
  }

  @Test
  void clientWorksOnTheModulePath(@TempDir Path directory) throws Exception {
    Map<Boolean, String> pathsByIsModule =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .collect(
                Collectors.partitioningBy(
                    entry ->
                        entry.matches(
                            ".*(/netty-|/jspecify-|/target/classes|/probekv-(protocol|transport)-).*"),
                    Collectors.joining(File.pathSeparator)));
    runMinimalProgram(
        directory,
        "--module-path=" + pathsByIsModule.get(true),
        "--limit-modules=io.probekv.client",
        "--add-modules=io.probekv.client",
        "--class-path=" + pathsByIsModule.get(false));
  }

  private void runMinimalProgram(Path directory, String... javaOptions) throws Exception {
    Path logFile = directory.resolve("output");
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx64m"));
    command.addAll(List.of(javaOptions));
    command.addAll(List.of(MinimalProgram.class.getName(), leader.getAddress()));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(logFile)).isZero();
    } finally {
      process.destroyForcibly();
    }
    assertThat(listSentWrites()).isEqualTo(WRITES);
  }

  @Test
  void errorWhileHandlingAReplyFailsItsCallAndNoOther() {
    scriptReplies(request -> new Reply.Ok(), SUCCEED, SUCCEED);

    assertThatThrownBy(() -> client.runTransaction(FakeClusterFixture::incrementCounter))
        .hasMessageStartingWith("ERR the client failed: java.lang.ClassCastException");

    assertThat(client.runTransaction(FakeClusterFixture::incrementCounter)).isEqualTo(1);
    assertThat(leader.findRequests(TxnRequest.Rollback.class)).hasSize(1);
  }

  @Test
  void errorWhileHandlingAReplyFailsAnExplicitTransaction() {
    scriptReplies(request -> new Reply.Ok());

    try (Transaction transaction = client.beginTransaction()) {
      assertThatThrownBy(() -> transaction.get("k")).hasMessageContaining("ClassCastException");
    }
  }

  @Test
  void errorInATaskOfTheFeedFailsItsPendingAndLaterResults() {
    FeedTransport transport = new LoopFeedTransport(client.selectLoop());
    CompletableFuture<Boolean> result = transport.createResult();

    transport.execute(
        () -> {
          throw new AssertionError("scripted");
        });

    assertThatThrownBy(result::join).hasMessageContaining("scripted");
    assertThat(transport.createResult()).isCompletedExceptionally();
  }

  @Test
  void errorWhileConnectingIsReported() throws Exception {
    SSLContext failing = new SSLContext(new FailingSslContextSpi(), null, "TLS") {};

    assertThatThrownBy(
            () ->
                ProbeKvClient.connect(
                    leader.getAddress(), ClientOptions.DEFAULT.withSslContext(failing)))
        .hasMessageContaining("scripted");
  }

  private static final class FailingSslContextSpi extends SSLContextSpi {
    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      throw new NoClassDefFoundError("scripted");
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      throw new UnsupportedOperationException();
    }
  }
}
