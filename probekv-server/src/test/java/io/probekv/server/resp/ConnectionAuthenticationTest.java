package io.probekv.server.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.probekv.core.auth.Role;
import io.probekv.protocol.RequestException;
import io.probekv.resp.codec.RespParser;
import io.probekv.resp.command.ConnectionCommands;
import io.probekv.server.security.Authenticator;
import io.probekv.server.security.CredentialDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConnectionAuthenticationTest {
  private final EmbeddedChannel channel = new EmbeddedChannel(false, false);
  @TempDir Path root;
  private ConnectionCommands commands;
  private ConnectionAuthentication authentication;
  private RespParser parser;

  @BeforeEach
  void openConnection() throws Exception {
    CredentialDirectory credentials = CredentialDirectory.create(root, List.of("db1"));
    credentials.addUser("ann", Role.READ_WRITE);
    credentials.addUser("bob", Role.READ_WRITE);
    Authenticator authenticator =
        Authenticator.loadFrom(credentials.getServerDirectory(), "db1", new SimpleMeterRegistry());
    authenticator.secureChannel(channel, false);
    channel.pipeline().get(SslHandler.class).setHandshakeTimeoutMillis(0);
    channel.register();
    channel.freezeTime();
    authenticator.watchFiles(channel.eventLoop());
    commands = new ConnectionCommands(authenticator, 1, "");
    authentication = new ConnectionAuthentication(authenticator, channel, commands);
    parser = new RespParser(authentication::isAuthenticated);
  }

  @Test
  void revocationClosesAConnectionThatHasHadNoReply() throws IOException {
    authenticateUser("ann");
    advanceSeconds(20);
    assertThat(channel.isOpen()).isTrue();
    revokeUser("ann");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void earlierUserCountsWhileItsCommandsAreUnanswered() throws IOException {
    authenticateUser("ann");
    sendInput("PING\n");
    authenticateUser("bob");
    authentication.recordReply();
    revokeUser("ann");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void earlierUserDoesNotCountAfterItsReplies() throws IOException {
    authenticateUser("ann");
    authenticateUser("bob");
    authentication.recordReply();
    authentication.recordReply();
    revokeUser("ann");
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void unauthenticatedConnectionClosesAfterTenSeconds() {
    advanceSeconds(9);
    assertThat(channel.isOpen()).isTrue();
    advanceSeconds(1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void largeArgumentIsNotAllocatedBeforeAuthentication() {
    assertThatThrownBy(() -> sendInput("*2\r\n$4\r\nECHO\r\n$131072\r\n"))
        .hasMessageContaining("before authentication");
    assertThat(parser.getBufferedBytes()).isLessThan(4096);
  }

  @Test
  void longLineIsRefusedBeforeAuthentication() {
    assertThatThrownBy(() -> sendInput("x".repeat(5000)))
        .hasMessageContaining("before authentication");
  }

  @Test
  void commandCountIsLimitedBeforeAuthentication() {
    assertThatThrownBy(() -> sendInput("PING\n".repeat(100))).hasMessageContaining("64 commands");
  }

  @Test
  void authenticationLiftsTheLimits() throws IOException {
    authenticateUser("ann");
    sendInput("PING\n".repeat(100) + "*2\r\n$4\r\nECHO\r\n$131072\r\n");
    assertThat(parser.getBufferedBytes()).isGreaterThan(131072);
  }

  @Test
  void commandWithAnExtraArgumentChangesNeitherUserNorName() throws IOException {
    authenticateUser("ann");
    var client = commands.getClient();
    String login = "AUTH bob " + Files.readString(root.resolve("users/bob/password")).strip();

    for (String command : List.of(login, "HELLO 3 SETNAME x " + login, "CLIENT SETNAME x")) {
      parser = new RespParser(authentication::isAuthenticated);
      assertThatThrownBy(() -> sendInput(command + " extra\n"))
          .isInstanceOf(RequestException.class);
      assertThat(commands.getClient()).isSameAs(client);
    }
  }

  private void authenticateUser(String name) throws IOException {
    sendInput("AUTH " + name + " " + Files.readString(root.resolve("users/" + name + "/password")));
  }

  private void sendInput(String text) {
    parser.parseInput(
        Unpooled.copiedBuffer(text, StandardCharsets.UTF_8),
        () -> true,
        command -> {
          commands.executeCommand(command);
          authentication.recordCommand();
        });
  }

  private void revokeUser(String name) throws IOException {
    Path file = root.resolve("server/users.txt");
    Files.writeString(file, Files.readString(file).replaceAll(name + " .*\n", ""));
    advanceSeconds(1);
  }

  private void advanceSeconds(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }
}
