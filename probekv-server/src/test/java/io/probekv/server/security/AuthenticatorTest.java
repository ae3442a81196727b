package io.probekv.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuthenticatorTest {
  @Test
  void partlyCopiedFilesAreNeverLoaded(@TempDir Path root) throws IOException {
    CredentialDirectory credentials = CredentialDirectory.create(root, List.of("db1"));
    Path passwordFile = credentials.addUser("ann", Role.ADMIN).resolve("password");
    byte[] password = Files.readString(passwordFile).strip().getBytes(StandardCharsets.UTF_8);
    Path directory = credentials.getServerDirectory();
    Authenticator authenticator = Authenticator.loadFrom(directory, new SimpleMeterRegistry());
    SslContext original = authenticator.getDialContext();

    String users = Files.readString(directory.resolve("users.txt"));
    Files.writeString(directory.resolve("users.txt"), "");
    authenticator.pollFiles();
    assertThat(authenticator.authenticate("ann", password)).isEqualTo(Role.ADMIN);
    Files.writeString(directory.resolve("users.txt"), users);

    String oldKey = Files.readString(directory.resolve("tls.key"));
    credentials.issueServerCredential(List.of("db1", "db2"));
    String newKey = Files.readString(directory.resolve("tls.key"));
    Files.writeString(directory.resolve("tls.key"), oldKey);
    authenticator.pollFiles();
    authenticator.pollFiles();
    assertThat(authenticator.getDialContext()).isSameAs(original);

    Files.writeString(directory.resolve("tls.key"), newKey);
    authenticator.pollFiles();
    authenticator.pollFiles();
    assertThat(authenticator.getDialContext()).isNotSameAs(original);
  }
}
