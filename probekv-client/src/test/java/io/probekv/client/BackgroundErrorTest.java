package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An error on the client's own threads ends the call that it affects. */
class BackgroundErrorTest extends FakeClusterFixture {
  /** Runs in a JVM that has only the modules that the client needs. */
  static final class MinimalProgram {
    public static void main(String[] arguments) {
      try (ProbeKvClient client = ProbeKvClient.connect(arguments[0])) {
        client.write(List.of(new Write.Delete(Key.of("k"))));
      }
    }
  }

  @Test
  void clientWorksWithoutTheModuleJdkNet(@TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--limit-modules=java.base,java.logging",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                MinimalProgram.class.getName(),
                leader.getAddress())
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
  void errorWhileConnectingIsReported() throws Exception {
    SslContext failing =
        new DelegatingSslContext(SslContextBuilder.forClient().build()) {
          @Override
          protected void initEngine(SSLEngine engine) {
            throw new NoClassDefFoundError("scripted");
          }
        };

    assertThatThrownBy(
            () ->
                ProbeKvClient.connect(
                    leader.getAddress(), ClientOptions.DEFAULT.withSslContext(failing)))
        .hasMessageContaining("scripted");
  }
}
